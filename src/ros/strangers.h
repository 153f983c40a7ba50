// DDS drops a message whose publisher it has yet to match, or has just seen leave. Its packet still
// comes, and its shape shows whether it may stop, hold, park or slow the robot.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

#include "ros/publishers.h"

namespace leash::ros {

class Strangers {
 public:
  // DDS nearly always hands over what a known publisher sends, if only after a lost message.
  static constexpr Duration kPatience = 500ms;

  // A packet has brought that message. `found` is whether DDS knew of its publisher.
  void on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found) {
    const bool known = known_.contains(id);
    if (known && number <= known_.at(id).number) return;
    Message& unheard = find_or_add(unheard_, id, [](const Message& one) { return one.at; });
    unheard.number = std::max(unheard.number, number);
    unheard.at = std::min(unheard.at, found || known ? now + kPatience : now);
  }
  // Its messages up to that one need no watching. Returns whether that ends a stop.
  bool on_known(Instant now, PublisherId id, std::uint64_t number) {
    constexpr std::size_t kMostKnown = 4096;
    Message& known = find_or_add(
        known_, id, [](const Message& one) { return one.at; }, kMostKnown);
    if (number <= known.number) return false;
    known = {number, now};
    const auto unheard = unheard_.find(id);
    if (unheard == unheard_.end()) return false;
    const bool restrained = unheard->second.at <= now;
    if (number < unheard->second.number) {
      if (!restrained) unheard->second.at = now + kPatience;
      return false;
    }
    unheard_.erase(unheard);
    if (restrained) awaited_until_ = now + kTakesEffect;
    return restrained;
  }
  void release(Instant now) {
    std::erase_if(unheard_, [&](const auto& entry) { return entry.second.at <= now; });
  }

  // That counts as a stop by hand.
  [[nodiscard]] bool restrain(Instant now) const { return latest(now) != kLongAgo; }
  // When the last of those began.
  [[nodiscard]] Instant latest(Instant now) const {
    Instant latest = kLongAgo;
    for (const auto& [id, unheard] : unheard_) {
      if (unheard.at <= now) latest = std::max(latest, unheard.at);
    }
    return latest;
  }
  // One has become known, and its word may be yet to take effect.
  [[nodiscard]] bool is_awaited(Instant now) const { return now < awaited_until_; }

 private:
  static constexpr Duration kTakesEffect = 500ms;

  struct Message {
    std::uint64_t number = 0;
    Instant at = kNever;
  };

  Publishers<Message> unheard_;  // Each publisher's last restraint, and from when it counts.
  Publishers<Message> known_;
  Instant awaited_until_ = kLongAgo;
};

}  // namespace leash::ros
