#include "lab/sim/person_machine.h"

#include <algorithm>

namespace leash::sim {

void PersonMachine::boot() {
  const lab::Scenario& scenario = shard_.scenario;
  const wire::Identity robot = scenario.identity(robot_index_);
  // At a customer's robot, it has the vendor's key unless it has that customer's.
  orders::Seeds seeds;
  for (const NodeIndex relay : scenario.first_relays(robot_index_))
    seeds[robot.site.empty() || !group_.site.empty() ? "" : wire::kEstate].push_back(
        scenario.nodes[relay].name);
  drive(desk_.emplace(node_.name, seeds, port_, random_(), [this] { return WallTime(time()); }));
  desk_->on_picture = [this] {
    desk_->drive(now(), desk_->picture()->serial, group_.m_s, group_.rad_s);
  };
  desk_->on_plan = [this](const wire::Plan& plan) {
    shard_.records.write(robot_, records::Command{time(),
                                                  node_.name,
                                                  BootId{plan.frame().boot()},
                                                  FrameNumber{plan.frame().number()},
                                                  Duration(plan.step_us()),
                                                  {plan.linear_um_s(0), plan.angular_urad_s(0)}});
  };
  or_throw(desk_->watch(now(), robot.name));
  was_confirmed_ = false;
  think_timer_.set(time());
}

// One that has restarted finds its own takeover, and takes the robot from that.
void PersonMachine::think() {
  using desk::Phase;
  using enum records::Takeover::Event;
  constexpr Duration kThinksEvery = 10ms;
  const desk::View view = desk_->view(now());
  const bool wants_it = !group_.lasts || time() < node_.start_at + *group_.lasts;
  const auto own = static_cast<std::size_t>(std::ranges::count(view.others, node_.name));
  if (view.confirmed && !std::exchange(was_confirmed_, true)) record(kConfirmed);
  if (view.phase == Phase::kLooking) {
    if (was_confirmed_ || (!wants_it && own == 0)) return;
    const bool from_others = own < view.others.size();
    // Two such desks would otherwise wait for each other for ever.
    if ((!from_others || group_.from_others || !wants_it) &&
        desk_->take(now(), {.from_others = true})) {
      record(from_others ? kTakesFromOthers : kTakes);
    }
  } else if (view.phase == Phase::kContested) {
    // Two who both must have the robot soon stop trying at the same moments.
    constexpr double kTriesEachThought = 0.01;
    if ((group_.from_others || !wants_it) && random_.chance(kTriesEachThought) &&
        desk_->take(now(), {.from_others = true})) {
      record(kTakesFromOthers);
    }
  } else if (!wants_it && (view.phase == Phase::kDriving || view.phase == Phase::kCutOff)) {
    record(kHandsBack);
    or_throw(desk_->hand_back(now()));
  }
  desk_->attend(now());
  think_timer_.set(time() + kThinksEvery);
}

void PersonMachine::record(records::Takeover::Event event) {
  shard_.records.write(robot_, records::Takeover{time(), node_.name, event});
}

}  // namespace leash::sim
