#include "robot/version_tally.h"

#include "guard/units.h"

namespace leash::robot {
namespace {

// By then a relay has had the earlier version's last counts.
constexpr std::uint64_t kEarlierVersionToldForTicks = 30s / kTickPeriod;

}  // namespace

void VersionTally::begin_task() {
  task_ticks_ = 0;
  driven_ = mixed_ = false;
}

void VersionTally::on_plan(std::uint64_t ticks, const std::string& version) {
  const bool changes = versions_.empty() || versions_[0].version() != version;
  if (versions_.size() == 2 && (changes ? versions_[1].version() != version
                                        : ticks > changed_at_ + kEarlierVersionToldForTicks)) {
    versions_.RemoveLast();
  }
  if (changes) {
    if (versions_.size() < 2) {
      wire::VersionWork& work = *versions_.Add();
      work.set_version(version);
      work.set_since_ticks(ticks);
      work.mutable_counts()->Resize(wire::VersionWork::Count_ARRAYSIZE, 0);
    }
    versions_.SwapElements(0, versions_.size() - 1);
    changed_at_ = ticks;
    mixed_ = driven_;
  }
  driven_ = true;
}

void VersionTally::add(wire::VersionWork::Count what, std::uint64_t amount) {
  if (driven_) (*versions_[0].mutable_counts())[what] += amount;
}

void VersionTally::add_tick() {
  add(wire::VersionWork::TICKS);
  task_ticks_ += driven_ ? 1 : 0;
}

void VersionTally::finish_task() {
  add(wire::VersionWork::TASKS_DONE);
  if (mixed_) return;
  add(wire::VersionWork::TIMED_TASKS);
  add(wire::VersionWork::TIMED_TICKS, task_ticks_);
}

}  // namespace leash::robot
