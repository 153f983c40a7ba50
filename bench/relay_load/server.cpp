#include "server/server.h"

#include <cmath>
#include <random>

#include "base/random.h"
#include "io/net/secure_network.h"
#include "nodes.h"

namespace leash::bench {
namespace {

// One slot, which takes about 350 ms to say "straight on".
class LoadServer final : public wire::Node, private server::Model {
 public:
  LoadServer(Stage& stage, const io::NodeKey& key)
      : stage_(stage),
        random_(stable_hash(key.claim.identity.name)),
        socket_(stage.loop, true),
        network_(stage.loop, socket_, key, {}),
        server_(stage.loop.clock().now(), {key.claim.identity.name, stage.relays}, network_, *this,
                random_()) {
    server_.on_model_ready(stage.loop.clock().now(), "load-1");
    network_.drive(*this);
  }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    server_.on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { server_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    server_.on_datagram(now, link, datagram);
  }
  void on_timer(Instant now) override {
    if (now >= done_at_) answer(now);
    if (now >= server_.next_timer()) server_.on_timer(now);
  }
  [[nodiscard]] Instant next_timer() const override {
    return std::min(done_at_, server_.next_timer());
  }

 private:
  void open(Instant /*now*/, server::ModelListener& /*listener*/) override {}
  void cancel(Instant now, server::CallId /*call*/) override {
    done_at_ = now;
    trip_ = nullptr;
  }
  void start(Instant now, const server::ModelCall& call) override {
    trip_ = &stage_.trips.of(call.rows.front().boot, call.rows.front().frame);
    // Until this slot was free, the frame was waiting for it and not for the relay.
    trip_->outbound = socket_.last_arrival() - std::max(trip_->left.load(), freed_);
    stage_.tally.frame_times.push_back(trip_->outbound);
    call_ = call.id;
    done_at_ = now + from_seconds(std::lognormal_distribution(std::log(0.35), 0.12)(random_));
  }

  void answer(Instant now) {
    done_at_ = kNever;
    freed_ = stage_.loop.clock().wall();
    if (trip_ == nullptr) return server_.on_model_done(now, call_, {fail("cancelled")});
    wire::ModelOutput output;
    output.set_step_us(100'000);
    output.set_linear_scale(1);
    output.set_angular_scale(1);
    output.mutable_version()->set_name("load-1");
    for (int step = 0; step < 20; ++step) {
      output.add_values(1);
      output.add_values(0.01F);
    }
    trip_->left = freed_;
    server_.on_model_done(now, call_, {std::move(output)});
  }

  Stage& stage_;
  Random random_;
  MeteredSocket socket_;
  io::SecureNetwork network_;
  server::Server server_;
  server::CallId call_{};
  Instant done_at_ = kNever;
  WallTime freed_;
  Trip* trip_ = nullptr;
};

}  // namespace

std::unique_ptr<wire::Node> make_server(Stage& stage, const io::NodeKey& key) {
  return std::make_unique<LoadServer>(stage, key);
}

}  // namespace leash::bench
