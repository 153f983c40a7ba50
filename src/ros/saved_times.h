// The bridge's own clock ends with its computer's boot, so a time is saved by the wall clock.
#pragma once

#include <algorithm>
#include <cstdint>

#include "ros/origin.h"

namespace leash::ros {

struct SavedTimes {
  [[nodiscard]] std::int64_t save(Instant time) const {
    return (time == kLongAgo ? time : time + wall_lead).time_since_epoch().count();
  }
  // Whatever the wall clock has done since, it was before the start.
  [[nodiscard]] Instant load(std::int64_t saved) const {
    const Instant time{Duration(saved)};
    return time < Instant{} ? kLongAgo : std::min(time, start + wall_lead) - wall_lead;
  }

  Instant start;
  Duration wall_lead{};
};

}  // namespace leash::ros
