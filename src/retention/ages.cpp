#include "retention/ages.h"

#include <algorithm>

#include "log/read/outline.h"
#include "log/writer.h"

namespace leash::retention {
namespace {

// A robot that is at rest may seal this late.
constexpr Tick kUsualSegmentTicks = log::kSegmentTicks + 2min / kTickPeriod;

}  // namespace

std::size_t Ages::count_older_than(Duration age, std::span<const log::Segment> history) {
  std::map<std::string, Known> known;
  for (const log::Segment& segment : history) {
    Known& one = known[segment.name] = known_[segment.name];
    if (!one.seen_during && history.back().boot == running_)
      one.seen_during = history.back().number;
  }
  known_ = std::move(known);
  if (age == 0s) return history.size();

  std::size_t count = history.size();
  std::map<BootId, Duration> since_boot;  // Since the segments of it that are yet to be met.
  std::map<std::uint64_t, Duration> since_number;  // Of the running boot's.
  for (std::size_t i = history.size(); i-- > 0;) {
    const log::Segment& segment = history[i];
    Duration& since = since_boot[segment.boot];
    if (segment.boot == running_) since_number[segment.number] = since;
    // A folder that is restored under a running robot has boots that none names.
    const auto seen =
        since_number.lower_bound(known_[segment.name].seen_during.value_or(UINT64_MAX));
    if (seen != since_number.end()) since = std::max(since, seen->second);
    if (since < age) {
      count = i;
      if (i + 1 < history.size()) since += span_of(segment, history[i + 1]);
    }
    for (const BootId earlier : segment.follows) {
      since_boot[earlier] = std::max(since_boot[earlier], since);
    }
  }
  return count;
}

Duration Ages::span_of(const log::Segment& segment, const log::Segment& next) {
  std::optional<Duration>& span = known_[segment.name].span;
  if (span) return *span;
  const std::optional<Tick> begin = log::read_opening(disk_, segment).tick;
  const bool adjoins = next.boot == segment.boot && next.number == segment.number + 1;
  const log::Opening after = adjoins ? log::read_opening(disk_, next) : log::Opening();
  Tick end = after.tick.value_or(0);
  Tick missed = after.recap.previous_segment().missed_ticks();
  // Logs from before summaries are not all read at each start, but only where a pause shows.
  if (!after.tick ||
      (!after.recap.has_previous_segment() && end - begin.value_or(end) > kUsualSegmentTicks)) {
    const log::Ending ending = log::read_ending(disk_, segment);
    end = ending.tick;
    missed = ending.summary.missed_ticks();
  }
  // While the disk is out, freezes go unlisted.
  const Tick ran = std::clamp<Tick>(end - begin.value_or(end) - missed, 0, 2 * log::kSegmentTicks);
  return span.emplace(ran * kTickPeriod);
}

}  // namespace leash::retention
