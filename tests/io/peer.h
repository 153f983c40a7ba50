// A node on loopback that records what happens to it.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "io/net/secure_network.h"

namespace leash::io {

// False if `done` never came true. The limit is only there to end a test that has failed.
inline bool run_until(Loop& loop, const std::function<bool()>& done) {
  const Instant limit = loop.clock().now() + 60s;
  Timer poll(loop, [&] { loop.stop(); });
  while (!done() && loop.clock().now() < limit) {
    poll.set(loop.clock().now() + 200us);
    loop.run();
  }
  return done();
}

// A real socket whose outgoing packets a test can see, drop or send again.
class TappedSocket final : public Socket {
 public:
  TappedSocket(Loop& loop, const std::string& address) : real_(open_udp(loop, address).value()) {}

  void set_receiver(Receiver receiver) override { real_->set_receiver(std::move(receiver)); }
  void send(const Address& to, std::string_view burst) override {
    last_to = to;
    if (!tap || tap(burst)) real_->send(to, burst);
  }
  [[nodiscard]] Address local_address() const override { return real_->local_address(); }
  Socket& real() { return *real_; }

  std::function<bool(std::string_view burst)> tap;  // False drops it.
  Address last_to;

 private:
  std::unique_ptr<Socket> real_;
};

struct Peer final : wire::Node {
  Peer(Loop& loop, Credentials credentials, const std::string& at = "127.0.0.1:0")
      : socket(loop, at),
        network(loop, socket, std::move(credentials),
                [this](const std::string& sentence) { warnings += sentence + "\n"; }) {
    network.drive(*this);
  }

  void on_link_up(Instant, LinkId link, const wire::Identity& peer) override {
    links[link] = peer;
    last_link = link;
  }
  void on_link_down(Instant, LinkId link) override { EXPECT_EQ(links.erase(link), 1U); }
  void on_datagram(Instant, LinkId link, std::string_view datagram) override {
    heard[links.at(link).name].emplace_back(datagram);
  }
  void on_timer(Instant) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

  [[nodiscard]] std::string address() const { return to_string(socket.local_address()); }

  TappedSocket socket;
  std::string warnings;
  SecureNetwork network;
  std::map<LinkId, wire::Identity> links;
  LinkId last_link{};
  std::map<std::string, std::vector<std::string>> heard;  // By the name that the link proved.
};

// One relay, and ways to link nodes to it.
class WithRelay : public testing::Test {
 protected:
  NodeKey key_of(const std::string& name, double weight = 1) {
    return issue_key(keyring, name, wire::Role::kRobot, weight).value();
  }

  // True once `text` has got through.
  bool say(Peer& from, LinkId link, Peer& to, const std::string& text) {
    return run_until(loop, [&] {
      for (const auto& [name, texts] : to.heard) {
        if (!texts.empty() && texts.back() == text) return true;
      }
      from.network.send(link, text);
      return false;
    });
  }

  LinkId join(Peer& node, Peer& to) {
    const LinkId link = node.network.dial(to.address());
    EXPECT_TRUE(say(node, link, to, fmt::format("hello {}", ++joins)));
    return link;
  }

  Loop loop;
  Keyring keyring = new_keyring();
  Peer relay{loop, RelayKeys{"relay-a", keyring}};
  int joins = 0;
};

}  // namespace leash::io
