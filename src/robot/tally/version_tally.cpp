#include "robot/tally/version_tally.h"

#include <algorithm>

#include "units/units.h"

namespace leash::robot {
namespace {

// By then a relay has had an earlier version's last counts.
constexpr std::uint64_t kEarlierVersionToldForTicks = 30s / kTickPeriod;
constexpr std::size_t kMostVersionsTold = 8;
constexpr std::size_t kVersionFramingBytes = 4;

}  // namespace

void VersionTally::begin_task() {
  task_ticks_ = 0;
  driven_ = mixed_ = rescued_ = false;
}

void VersionTally::on_plan(std::uint64_t ticks, const std::string& version) {
  if (versions_.empty() || versions_[0].work.version() != version) {
    if (!versions_.empty()) versions_[0].last_ticks = ticks;
    auto known =
        std::ranges::find(versions_, version, [](auto& one) { return one.work.version(); });
    if (known == versions_.end()) {
      if (versions_.size() == kMostVersionsTold) versions_.pop_back();
      known = versions_.emplace(versions_.end());
      known->work.set_version(version);
      known->work.set_since_ticks(ticks);
      known->work.mutable_counts()->Resize(wire::VersionWork::Count_ARRAYSIZE, 0);
    }
    std::rotate(versions_.begin(), known, known + 1);
    mixed_ = driven_;
  }
  versions_[0].last_ticks = ticks;
  while (ticks > versions_.back().last_ticks + kEarlierVersionToldForTicks) versions_.pop_back();
  driven_ = true;
}

void VersionTally::add(wire::VersionWork::Count what, std::uint64_t amount) {
  // The last task's plan drives on into a chained one, or brakes.
  const bool counts = what == wire::VersionWork::DRIVEN_UM ? !versions_.empty() : driven_;
  if (counts && !by_person_) (*versions_[0].work.mutable_counts())[what] += amount;
}

void VersionTally::add_tick(bool planned) {
  add(wire::VersionWork::TICKS);
  if (planned) add(wire::VersionWork::PLANNED_TICKS);
  task_ticks_ += driven_ ? 1 : 0;
}

void VersionTally::fill(wire::Telemetry& telemetry, std::size_t room_bytes) const {
  for (const Version& version : versions_) {
    const std::size_t bytes = version.work.ByteSizeLong() + kVersionFramingBytes;
    if (bytes > room_bytes) return;
    room_bytes -= bytes;
    *telemetry.add_versions() = version.work;
  }
}

void VersionTally::finish_task() {
  add(wire::VersionWork::TASKS_DONE);
  if (mixed_ || rescued_) return;
  add(wire::VersionWork::TIMED_TASKS);
  add(wire::VersionWork::TIMED_TICKS, task_ticks_);
}

}  // namespace leash::robot
