#include "server/server.h"

#include <cmath>
#include <deque>
#include <map>
#include <random>

#include "base/random.h"
#include "io/net/secure_network.h"
#include "nodes.h"

namespace leash::bench {
namespace {

constexpr double kBatchCost = 0.13;  // Of each further row, against the first.

// Each slot sleeps, and then says "straight on", with a weave that differs between robots.
class Gpu final : public server::Model {
 public:
  Gpu(Stage& stage, Random& random, const MeteredSocket& socket)
      : stage_(stage), random_(random), socket_(socket) {}

  void get_ready(Instant now) { listener_->on_model_ready(now, "load-1"); }
  void on_timer(Instant now) {
    while (now >= next_timer()) answer(now);
  }
  [[nodiscard]] Instant next_timer() const {
    return calls_.empty() ? kNever : calls_.begin()->first;
  }

 private:
  struct Row {
    Trip* trip;
    float x;
  };
  struct Call {
    server::CallId id;
    std::vector<Row> rows;
    bool cancelled = false;
  };

  void open(Instant /*now*/, server::ModelListener& listener) override { listener_ = &listener; }
  void cancel(Instant now, server::CallId id) override {
    const auto found = std::ranges::find(calls_, id, [](auto& call) { return call.second.id; });
    if (found == calls_.end()) return;
    auto call = calls_.extract(found);
    call.key() = now;
    call.mapped().cancelled = true;
    calls_.insert(std::move(call));
  }
  void start(Instant now, const server::ModelCall& call) override {
    Call running{call.id};
    for (const server::ModelRow& row : call.rows) {
      Trip* trip = row.robot.empty() ? nullptr : &stage_.trips.of(row.boot, row.frame);
      running.rows.push_back({trip, row.observation.state(0)});
    }
    // Until a slot was free, and its batch was full, a frame was not waiting for the relay.
    WallTime last = freed_;
    for (const Row& row : running.rows) {
      if (row.trip != nullptr) last = std::max(last, row.trip->left.load());
    }
    for (const Row& row : running.rows) {
      if (row.trip == nullptr) continue;
      row.trip->outbound = std::max<Duration>(0us, socket_.last_arrival() - last);
      stage_.tally.frame_times.push_back(row.trip->outbound);
    }
    const double stretch = 1 + kBatchCost * static_cast<double>(call.rows.size() - 1);
    const double s =
        stretch * stage_.model.median_ms / 1e3 * std::lognormal_distribution(0.0, 0.12)(random_);
    calls_.emplace(now + from_seconds(s), std::move(running));
  }

  void answer(Instant now) {
    const Call call = std::move(calls_.extract(calls_.begin()).mapped());
    const WallTime wall = stage_.loop.clock().wall();
    if (std::ssize(calls_) + 1 == stage_.model.slots) freed_ = wall;
    server::ModelOutputs outputs(call.rows.size(), fail("cancelled"));
    for (std::size_t i = 0; i < call.rows.size() && !call.cancelled; ++i) {
      wire::ModelOutput output;
      output.set_step_us(100'000);
      output.set_linear_scale(1);
      output.set_angular_scale(1);
      output.mutable_version()->set_name("load-1");
      output.mutable_version()->set_load("only");
      Random weave(static_cast<std::uint64_t>(call.rows[i].x));
      for (int step = 0; step < 20; ++step) {
        output.add_values(1);
        output.add_values(static_cast<float>(weave.uniform(-0.5, 0.5)));
      }
      if (call.rows[i].trip != nullptr) call.rows[i].trip->left = wall;
      outputs[i] = std::move(output);
    }
    listener_->on_model_done(now, call.id, std::move(outputs));
  }

  Stage& stage_;
  Random& random_;
  const MeteredSocket& socket_;
  server::ModelListener* listener_ = nullptr;
  std::multimap<Instant, Call> calls_;
  WallTime freed_;
};

class LoadServer final : public wire::Node {
 public:
  LoadServer(Stage& stage, const io::NodeKey& key)
      : random_(stable_hash(key.claim.identity.name)),
        socket_(stage.loop, true),
        network_(stage.loop, socket_, key, {}),
        server_(stage.loop.clock().now(),
                {key.claim.identity.name, stage.relays, stage.model.slots, stage.model.batch},
                network_, add_gpus(stage), random_()) {
    for (Gpu& gpu : gpus_) gpu.get_ready(stage.loop.clock().now());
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
    for (Gpu& gpu : gpus_) gpu.on_timer(now);
    if (now >= server_.next_timer()) server_.on_timer(now);
  }
  [[nodiscard]] Instant next_timer() const override {
    Instant next = server_.next_timer();
    for (const Gpu& gpu : gpus_) next = std::min(next, gpu.next_timer());
    return next;
  }

 private:
  std::vector<server::Model*> add_gpus(Stage& stage) {
    std::vector<server::Model*> models(stage.model.pod);
    for (server::Model*& model : models) model = &gpus_.emplace_back(stage, random_, socket_);
    return models;
  }

  Random random_;
  MeteredSocket socket_;
  io::SecureNetwork network_;
  std::deque<Gpu> gpus_;
  server::Server server_;
};

}  // namespace

std::unique_ptr<wire::Node> make_server(Stage& stage, const io::NodeKey& key) {
  return std::make_unique<LoadServer>(stage, key);
}

}  // namespace leash::bench
