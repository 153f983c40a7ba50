#include "log/inspect/survey.h"

#include <algorithm>

#include "log/history.h"

namespace leash::log {
namespace {

// Longer than a schedule, so it takes in the ticks after a last record and the plan before a rest.
constexpr Tick kMarginTicks = 5s / kTickPeriod;

std::optional<WallTime> time_of(Tick tick, std::optional<WallTime> tick_zero) {
  if (!tick_zero) return std::nullopt;
  return *tick_zero + tick * kTickPeriod;
}

// The wall clock may have been set between the two, so it goes by the clock of each.
bool may_overlap(const Opening& begin, const Opening& end, Window window) {
  if (!begin.tick || !end.tick) return true;
  const auto overlaps = [&, first = *begin.tick, last = *end.tick](std::optional<WallTime> zero) {
    return !zero || (time_of(first - kMarginTicks, zero) <= window.to &&
                     time_of(last + kMarginTicks, zero) >= window.from);
  };
  return overlaps(begin.tick_zero) || overlaps(end.tick_zero);
}

}  // namespace

std::optional<WallTime> SurveyedBoot::begins() const {
  return time_of(openings.front().tick.value_or(0), openings.front().tick_zero);
}

std::optional<WallTime> SurveyedBoot::ends() const {
  return time_of(ending.tick, ending.tick_zero);
}

std::span<const Segment> SurveyedBoot::covering(Window window) const {
  const Opening last{.tick = ending.tick, .tick_zero = ending.tick_zero};
  std::size_t begin = segments.size();
  std::size_t end = 0;
  for (std::size_t i = 0; i < segments.size(); ++i) {
    if (!may_overlap(openings[i], i + 1 < segments.size() ? openings[i + 1] : last, window))
      continue;
    begin = std::min(begin, i);
    end = i + 1;
  }
  if (end == 0) return {};
  const Tick since = openings[begin].course_set - kMarginTicks;
  while (begin > 0 && openings[begin].tick.value_or(since + 1) > since) --begin;
  return std::span(segments).subspan(begin, end - begin);
}

Result<std::vector<SurveyedBoot>> survey(io::Disk& disk) {
  return list_history(disk).map([&](const std::vector<Segment>& segments) {
    std::vector<SurveyedBoot> boots;
    for (const Segment& segment : segments) {
      if (boots.empty() || boots.back().segments.back().boot != segment.boot) boots.emplace_back();
      boots.back().segments.push_back(segment);
      boots.back().openings.push_back(read_opening(disk, segment));
    }
    for (SurveyedBoot& boot : boots) {
      // A full disk or a power cut can leave the last segment with nothing in it.
      for (auto last = boot.segments.rbegin(); last != boot.segments.rend(); ++last) {
        boot.ending = read_ending(disk, *last);
        if (boot.ending.tick_zero) break;
      }
    }
    return boots;
  });
}

WallTime end_of(std::span<const SurveyedBoot> boots) {
  WallTime end;
  for (const SurveyedBoot& boot : boots) end = std::max(end, boot.ends().value_or(end));
  return end;
}

}  // namespace leash::log
