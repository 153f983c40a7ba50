// What a stranger or one customer's stolen key can send the relay under test.
#include <fmt/format.h>

#include <cstring>
#include <deque>

#include "io/net/dtls.h"
#include "io/net/secure_network.h"
#include "nodes.h"
#include "wire/transport/channel.h"

namespace leash::bench {
namespace {

constexpr Duration kStep = 1ms;

// It shakes hands once, under a wrong key. It then repeats its hello with new nonces, and answers
// each greeting with the same proof, which costs it nothing and the relay an X25519.
class Stranger {
 public:
  Stranger(io::Loop& loop, std::size_t host, io::Address relay, io::NodeKey key, bool takes_cookie)
      : socket_(
            io::open_udp(loop, fmt::format("127.1.{}.{}:0", host / 250, 1 + host % 250)).value()),
        relay_(relay) {
    key.key = {};
    dtls_ = io::Dtls::dial(key, hello_);
    if (!takes_cookie) return;
    socket_->set_receiver([this](const io::Address& /*from*/, std::string_view reply) {
      const bool is_greeting = io::kind_of(reply) == io::PacketKind::kGreeting;
      std::string next;
      if (is_greeting ? proof_.empty() : io::hello_cookie(hello_).empty())
        dtls_->take_reply(reply, next);
      if (!next.empty()) (is_greeting ? proof_ : hello_) = next;
      if (is_greeting) socket_->send(relay_, proof_);
    });
  }

  void send() {
    ++nonces_;
    std::memcpy(&hello_[io::hello_nonce(hello_).data() - hello_.data()], &nonces_, sizeof nonces_);
    socket_->send(relay_, hello_);
  }

 private:
  std::unique_ptr<io::Socket> socket_;
  io::Address relay_;
  std::unique_ptr<io::Dtls> dtls_;
  std::string hello_;
  std::string proof_;
  std::uint64_t nonces_ = 0;
};

class Flood final : public wire::Node {
 public:
  Flood(Stage& stage, const FloodOptions& options, const io::NodeKey& key)
      : options_(options),
        socket_(stage.loop, stage.joins_bursts),
        network_(stage.loop, socket_, key, {}),
        next_(stage.loop.clock().now()) {
    const std::string& relay = stage.relays.front();
    if (options.kind == "key") network_.dial(relay);
    while (options.kind != "key" && strangers_.size() < options.hosts) {
      strangers_.emplace_back(stage.loop, strangers_.size(), io::parse_address(relay).value(), key,
                              options.kind == "handshakes");
    }
    network_.drive(*this);
  }

  void on_link_up(Instant /*now*/, LinkId link, const wire::Identity& /*peer*/) override {
    channel_.emplace(network_, link);
  }
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  void on_datagram(Instant /*now*/, LinkId /*link*/, std::string_view /*datagram*/) override {}
  void on_timer(Instant now) override {
    next_ = std::max(next_ + kStep, now);
    const std::size_t packets = options_.packets_each_s * kStep / 1s;
    for (std::size_t i = 0; i < packets && !strangers_.empty(); ++i)
      strangers_[sent_++ % strangers_.size()].send();
    if (!channel_) return;
    wire::Envelope message;
    wire::Heartbeat& beat = *message.mutable_heartbeat();
    beat.set_sent_us(static_cast<std::int64_t>(++sent_) * 1000);
    beat.set_epoch(sent_);
    beat.set_motion(wire::WAITING);
    beat.mutable_profile()->mutable_radio()->set_cell(std::to_string(sent_));
    channel_->send(message);
    // As many bytes in each step as the link may send.
    const std::string filling(18 * wire::kMaxDatagramBytes, static_cast<char>(sent_));
    sent_ % 2 == 0 ? message.mutable_goal()->set_image(filling)
                   : message.mutable_frame()->set_observation(filling);
    channel_->send(message);
  }
  [[nodiscard]] Instant next_timer() const override { return next_; }

 private:
  FloodOptions options_;
  MeteredSocket socket_;
  io::SecureNetwork network_;
  std::optional<wire::Channel> channel_;
  std::deque<Stranger> strangers_;
  Instant next_;
  std::size_t sent_ = 0;
};

}  // namespace

std::unique_ptr<wire::Node> make_flood(Stage& stage, const FloodOptions& options,
                                       const io::NodeKey& key) {
  return std::make_unique<Flood>(stage, options, key);
}

}  // namespace leash::bench
