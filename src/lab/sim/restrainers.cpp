#include "lab/sim/restrainers.h"

#include <tuple>
#include <utility>

namespace leash::sim {
namespace {

bool restrains(const lab::Fault& fault) {
  return fault.kind == lab::FaultKind::kSpeedLimit || fault.kind == lab::FaultKind::kLocalStop;
}

}  // namespace

void Restrainers::follow(const lab::Scenario& scenario, lab::NodeIndex robot, Duration time,
                         const lab::Fault* improvised) {
  owners_.resize(scenario.faults.size() + 1);
  std::size_t number = 0;
  for (const lab::Fault& fault : scenario.faults) {
    speak(number++, restrains(fault) && fault.afflicts(robot, time) ? &fault : nullptr);
  }
  speak(number, improvised != nullptr && restrains(*improvised) ? improvised : nullptr);
  strictest_ = set_.strictest();
}

void Restrainers::speak(std::size_t number, const lab::Fault* fault) {
  Owner& owner = owners_[number];
  if ((fault != nullptr) == owner.standing.has_value()) return;
  if (fault != nullptr) {
    const bool limits = fault->kind == lab::FaultKind::kSpeedLimit;
    const orders::Effect halt = fault->as_hold ? orders::Effect::kHold : orders::Effect::kStop;
    owner.standing = {orders::Source::kOtherComputer, limits ? orders::Effect::kLimit : halt,
                      std::to_string(number)};
    set_.impose(*owner.standing, {limits ? fault->to_um_s : 0});
  } else {
    if (const orders::Restraint* own = set_.find(*owner.standing)) owner.last_lift = own->id;
    owner.standing.reset();
  }
  // So each lift comes once more, just after its owner's next restraint.
  std::ignore = set_.lift("lift", owner.last_lift);
}

void Restrainers::restart() {
  const orders::Set last = std::exchange(set_, orders::Set(++boots_));
  if (!last.all().empty()) set_.load(last.save());
  strictest_ = set_.strictest();
}

}  // namespace leash::sim
