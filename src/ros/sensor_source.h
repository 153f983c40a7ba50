// A sensor's topic has one publisher. With two, nothing shows which is the robot's own.
#pragma once

#include <cstdint>
#include <utility>

#include "ros/dds/publishers.h"

namespace leash::ros {

class SensorSource {
 public:
  enum class Verdict : std::uint8_t {
    kAlone,
    kNew,      // It is alone too, in another's place.
    kTooSoon,  // Another has just spoken, and may not have gone.
    kShared,   // Two have spoken in turn.
  };
  // A publisher that has been silent for this long has gone.
  static constexpr Duration kSilence = 1s;

  // For each message. `now` never falls.
  Verdict hear(Instant now, PublisherId id) {
    std::erase_if(heard_at_, [&](const auto& one) { return one.second <= now - kSilence; });
    const bool returns = std::exchange(last_, id) != id && heard_at_.contains(id);
    heard_at_[id] = now;
    if (heard_at_.size() > 1) return returns ? Verdict::kShared : Verdict::kTooSoon;
    return std::exchange(owner_, id) == id ? Verdict::kAlone : Verdict::kNew;
  }

 private:
  Publishers<Instant> heard_at_;
  PublisherId last_{};
  PublisherId owner_{};
};

}  // namespace leash::ros
