// What a scenario's links do to a peer's messages.
#pragma once

#include <cmath>
#include <functional>
#include <map>

#include "lab/run/station.h"
#include "lab/world/conditions.h"

namespace leash::peers {

// TCP at its best, between this node and HAProxy: a message that loses packets costs one more round
// trip, and connections open for free.
class IdealTcp {
 public:
  explicit IdealTcp(lab::Station& station)
      : station_(station),
        random_(stable_hash("radio", station.seed)),
        timer_(station.loop, [this] { on_timer(); }) {}

  void carry(std::size_t bytes, std::function<void()> arrive) {
    const Duration delay = time_to_send(bytes);
    if (delay == 0s) return arrive();
    under_way_.emplace(station_.clock.now() + delay, std::move(arrive));
    timer_.set(under_way_.begin()->first);
  }

 private:
  void on_timer() {
    while (!under_way_.empty() && under_way_.begin()->first <= station_.clock.now())
      under_way_.extract(under_way_.begin()).mapped()();
    timer_.set(under_way_.empty() ? kNever : under_way_.begin()->first);
  }

  Duration time_to_send(std::size_t bytes) {
    const lab::LinkQuality link =
        lab::link_quality(station_.scenario, station_.node, station_.scenario.relays.nodes.first,
                          station_.site.clock.now())
            .value_or(lab::kWiredLink);
    // A real socket takes as long as a wire does.
    if (link.delay + link.jitter <= lab::kWiredLink.delay) return {};
    const auto one_way = [&] { return link.draw_delay(random_); };
    const double packets = std::ceil(static_cast<double>(bytes + 1) / io::kMaxPacketBytes);
    const bool whole = random_.chance(std::pow(1 - link.loss, packets));
    return whole ? one_way() : one_way() + one_way() + one_way();
  }

  const lab::Station& station_;
  Random random_;
  std::multimap<Instant, std::function<void()>> under_way_;
  io::Timer timer_;
};

}  // namespace leash::peers
