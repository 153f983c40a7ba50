// The bridge's own clock ends with its computer's boot, so a time is saved by the wall clock.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "ros/dds/origin.h"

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
  // For a time that must not seem earlier than it was, though the wall clock was set forward.
  [[nodiscard]] Instant load_latest(std::int64_t saved) const {
    const Instant time{Duration(saved)};
    if (time < Instant{}) return kLongAgo;
    return std::max(load(saved), saved_lead ? std::min(time - *saved_lead, start) : Instant{});
  }

  Instant start;
  Duration wall_lead{};
  std::optional<Duration> saved_lead;  // What that was at the saving, unless in an earlier boot.
};

}  // namespace leash::ros
