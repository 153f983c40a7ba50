#include "relay/robots/watch.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "wire/throttle.h"

namespace leash::relay {
namespace {

// Fewer would notice no sooner than each does by itself, and their heartbeats cost little.
constexpr int kFewestWatchers = 32;
constexpr Duration kShortestBeat = 50ms;
// One of the watchers asks the relay something this often.
constexpr Duration kAskedEvery = 5ms;
constexpr double kDoubtsFadeS = 0.015;
constexpr double kUsualFadesS = 4;
// Doubts must be so many, with more in a large fleet, and this many deviations over the usual.
constexpr double kFewestDoubts = 1.2;
constexpr double kDoubtsForEachRobot = 0.01;
constexpr double kDeviations = 4;
constexpr Duration kBetweenAlarms = 250ms;
constexpr Duration kDoubtsKept = 20s;

}  // namespace

void Watch::sweep(Instant now, const Fleet& fleet) {
  watchers_.clear();
  standing_by_.clear();
  for (const RobotLink& robot : fleet.robots()) {
    if (!robot.attached()) ++standing_by_[robot.last().primary()];
    if (robot.attached() && robot.is_heard(now)) ++watchers_[robot.last().standby()];
  }
  std::erase_if(doubts_, [&](const auto& entry) { return entry.second.last < now - kDoubtsKept; });
}

Duration Watch::beat_for(const RobotLink& robot) const {
  const auto watchers = watchers_.find(robot.last().standby());
  if (robot.air.rationed) return wire::kLongestBeat;
  const bool few = watchers == watchers_.end() || watchers->second < kFewestWatchers;
  const Duration beat = few ? kShortestBeat : watchers->second * kAskedEvery;
  return std::min(std::max(beat, robot.air.least_beat), wire::kLongestBeat);
}

bool Watch::on_doubt(Instant now, std::uint32_t primary) {
  const auto robots = standing_by_.find(primary);
  if (robots == standing_by_.end()) return false;
  Doubts& doubts = doubts_.try_emplace(primary, Doubts{now}).first->second;
  const double since_s = to_seconds(now - std::exchange(doubts.last, now));
  doubts.lately = doubts.lately * std::exp(-since_s / kDoubtsFadeS) + 1;
  doubts.usual = doubts.usual * std::exp(-since_s / kUsualFadesS) + kDoubtsFadeS / kUsualFadesS;
  if (doubts.lately < kFewestDoubts + kDoubtsForEachRobot * robots->second + doubts.usual +
                          kDeviations * std::sqrt(doubts.usual / 2) ||
      doubts.alarmed > now - kBetweenAlarms) {
    return false;
  }
  doubts.alarmed = now;
  return true;
}

}  // namespace leash::relay
