// P1 to P5 over random histories of plans and faults. rig::Motors and rig::TestRobot are the
// judges.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>
#include <cstdint>
#include <tuple>
#include <vector>

#include "rig/piloted.h"
#include "rig/seeded_properties.h"

namespace leash::robot {
namespace {

using rig::kFlatOut;
using rig::Piloted;

// What happens, a seed for its details, and how long until the next thing. All shrink toward calm.
using Event = std::tuple<int, std::uint32_t, int>;
constexpr int kKinds = 37;

class History : public Piloted {
 public:
  explicit History(const guard::Limits& limits) : Piloted(limits), limits_(limits) {}

  void play(const Event& event) {
    const auto [kind, seed, pause_us] = event;
    random_ = Random(seed);
    act(kind);
    board.run_for(Duration(pause_us));
  }

  void heal() {
    robot.local_stop = robot.orders_blocked = false;
    robot.speed_limit_um_s = guard::kNoSpeedLimit;
    robot.disk.set_full(false);
    robot.sync_time = [] { return 1ms; };
    pilot.set_instruction(board.now(), "go");
    board.run_for(1s);
  }

  // Every row must carry the labels of the plan for its frame.
  [[nodiscard]] bool log_attributes_truly() {
    return std::ranges::all_of(robot.read_log(), [](const rig::LoggedTick& tick) {
      const log::Schedule& s = tick.schedule;
      return s.id() == 0 || (s.server() == fmt::format("server-{}", s.frame()) &&
                             s.model_version() == fmt::format("model-{}", s.frame()) &&
                             s.relay() == fmt::format("relay-{}", s.epoch()));
    });
  }

  [[nodiscard]] bool a_spoiled_plan_drove() const {
    return std::ranges::any_of(robot.motors.frames(), [&](std::uint64_t frame) {
      return std::ranges::count(spoiled_, frame) > 0;
    });
  }

  [[nodiscard]] bool a_replaced_plan_drove() const {
    return std::ranges::any_of(replaced_, [&](const auto& replaced) {
      const std::vector<guard::Command>& commands = robot.motors.commands();
      return std::any_of(
          commands.begin() + replaced.first, commands.end(), [&](const guard::Command& command) {
            return command.source == guard::Source::kPlan && command.frame <= replaced.second;
          });
    });
  }

 private:
  void act(int kind) {
    switch (kind) {
      case 11:
        return offer_overtaken();
      case 12:
        return held_.push_back(any_plan());
      case 13:
        if (!held_.empty()) offer(held_[random_() % held_.size()]);
        return;
      case 14:
        return offer_spoiled();
      case 15:
        return attach();
      case 16:
        return replace_instruction();
      case 17:
        robot.local_stop = !robot.local_stop && random_.chance(0.5);
        return;
      case 18:
        return robot.disk.set_full(random_.chance(0.3));
      case 19:
        robot.sync_time = [this, longest = up_to(400ms)] { return up_to(longest); };
        return;
      case 20:
        robot.orders_blocked = random_.chance(0.2);
        return;
      case 21:
        robot.freeze_before_sending(up_to(60ms));
        return offer(plan(up_to(100ms) + 400ms));
      case 22:
      case 23:
        return freeze(up_to(kind == 22 ? 45ms : 700ms));
      case 24:
      case 25:
        robot.speed_limit_um_s = any_speed_limit();
        return;
      case 26:
        return pilot.chain_instruction(board.now(), "go on");
      case 27:
        return stall_a_first_command();
      case 28:
        return stall_a_join();
      case 29:
        return freeze_in_a_stop();
      case 30:
        drive_for(up_to(600ms));
        return board.run_for(limits_.expire_after + guard::kStopWithin);
      case 31:
        return stall_each_write();
      case 32:
        return stall_a_first_command_past_its_age_limit();
      case 33:
        return brake_during_a_sync();
      case 34:
        return lose_commands_of_a_stop();
      case 35:
        return lose_a_blend();
      case 36:
        return upset_a_renewed_join();
      default:
        return offer(any_plan());
    }
  }

  void run_to_next_tick() {
    board.run_for(robot.grid.start_of(robot.grid.tick_at(board.now()) + 1) - board.now());
  }

  void stall_a_first_command() {
    run_to_next_tick();
    offer(plan(limits_.accept_within - kTickPeriod - up_to(kTickPeriod)));
    robot.freeze_before_sending(up_to(kTickPeriod));
    board.run_for(2 * kTickPeriod);
  }

  void stall_a_first_command_past_its_age_limit() {
    run_to_next_tick();
    offer(plan(limits_.accept_within - kTickPeriod - guard::kSpareTime - up_to(2ms)));
    robot.freeze_before_sending(kTickPeriod - up_to(3ms));
    board.run_for(2 * kTickPeriod);
  }

  // The schedule is then for a speed that the robot no longer has.
  void brake_during_a_sync() {
    robot.sync_time = [] { return 45ms; };
    drive_for(800ms);
    offer(plan());
    const std::int32_t limit = std::exchange(robot.speed_limit_um_s, 1000);
    run_to_next_tick();
    robot.speed_limit_um_s = limit;
    board.run_for(100ms);
    robot.sync_time = [] { return 1ms; };
  }

  void stall_a_join() {
    const Instant captured = board.now() - 300ms;
    offer(plan(300ms));
    board.run_for(pilot.lease_end(captured) - 10ms - board.now());
    offer(plan(300ms));
    robot.freeze_before_sending(up_to(kTickPeriod));
    robot.loses_renewals = random_.chance(0.5);
  }

  void stall_each_write() {
    for (int ticks = 0; ticks < 8; ++ticks) {
      robot.freeze_before_sending(up_to(13ms));
      run_to_next_tick();
    }
  }

  void freeze_in_a_stop() {
    drive_for(1s);
    robot.local_stop = true;
    board.run_for(up_to(100ms));
    freeze(up_to(200ms));
    robot.local_stop = false;
  }

  // With no stall in it, for which a stop may then have no time.
  void lose_commands_of_a_stop() {
    drive_for(1s);
    robot.local_stop = true;
    robot.lost_brakes = static_cast<std::uint32_t>(random_() & random_());
    board.run_for(400ms);
    robot.lost_brakes = 0;
    robot.local_stop = false;
  }

  void lose_a_blend() {
    drive_for(1s);
    offer(plan(300ms - up_to(kTickPeriod)));
    robot.lost_brakes = static_cast<std::uint32_t>(random_() & random_()) | 1;
    board.run_for(limits_.expire_after + 100ms);
    robot.lost_brakes = 0;
  }

  void upset_a_renewed_join() {
    drive_for(up_to(1s));
    const Instant captured = board.now() - 300ms + up_to(kTickPeriod);
    offer(plan(board.now() - captured));
    board.run_for(pilot.lease_end(captured) - 10ms - board.now());
    offer(any_plan());
    board.run_for(5ms);
    constexpr std::array kRefusals{15, 16, 17, 24};
    act(kRefusals[random_() % kRefusals.size()]);
    random_.chance(0.5) ? robot.freeze_before_sending(up_to(45ms)) : freeze(up_to(70ms));
  }

  // No plan that was made before may drive once the Guard has heard of this.
  void replace_instruction() {
    pilot.set_instruction(board.now(), random_.chance(0.2) ? "" : "go");
    // A tick that is frozen in mid-send has made up its mind.
    const std::ptrdiff_t heard_by = std::ssize(robot.motors.commands()) + (robot.frozen() ? 1 : 0);
    if (!robot.orders_blocked) replaced_.emplace_back(heard_by, robot.frames_captured());
  }

  std::int32_t any_speed_limit() {
    if (random_.chance(0.5)) return guard::kNoSpeedLimit;
    return std::max(0, static_cast<std::int32_t>(random_.uniform(-0.1, 1.1) * 1e6));
  }

  void freeze(Duration time) {
    board.run_until([&] { return !robot.frozen(); });
    robot.freeze_for(time);
    board.run_for(time);
  }

  wire::Plan any_plan() {
    wire::Plan made = plan(up_to(random_.chance(0.8) ? 150ms : 300ms) + 250ms);
    if (random_.chance(0.5)) return made;
    const int steps = 1 + static_cast<int>(random_() % guard::kMaxPlanSteps);
    made.set_step_us(static_cast<std::uint32_t>(up_to(150ms).count()));
    made.clear_linear_um_s();
    made.clear_angular_urad_s();
    for (int i = 0; i < steps; ++i) {
      made.add_linear_um_s(any_speed(limits_.linear));
      made.add_angular_urad_s(any_speed(limits_.angular));
    }
    return made;
  }

  void offer_overtaken() {
    const wire::Plan older = plan(250ms);
    offer(plan(249ms));
    board.run_for(up_to(100ms));
    offer(older);
  }

  void offer_spoiled() {
    wire::Plan bad = plan(250ms);
    spoiled_.push_back(bad.frame().number());
    const LinkId link{bad.epoch()};
    switch (random_() % 8) {
      case 0:
        bad.set_robot("another");
        break;
      case 1:
        bad.mutable_frame()->set_boot(1);
        break;
      case 2:
        bad.set_epoch(bad.epoch() - 1);
        break;
      case 3:
        bad.set_checksum(bad.checksum() - 1);
        break;
      case 4:
        bad.set_linear_um_s(19, limits_.linear.max_per_s + 1);
        break;
      case 5:
        bad.mutable_frame()->set_instruction(bad.frame().instruction() + 1);
        break;
      case 6:
        pilot.set_pin(board.now(), {"canary", "stable"});
        pilot.on_plan(board.now(), link, bad);
        return pilot.set_pin(board.now(), {});
      default:
        return pilot.on_plan(board.now(), LinkId{9999}, bad);
    }
    pilot.on_plan(board.now(), link, bad);
  }

  Duration up_to(Duration longest) { return Duration(random_() % (longest.count() + 1)); }
  std::int32_t any_speed(const guard::AxisLimits& axis) {
    return static_cast<std::int32_t>(random_.uniform(-1, 1) * axis.max_per_s);
  }

  guard::Limits limits_;
  Random random_{0};
  std::vector<wire::Plan> held_;
  std::vector<std::uint64_t> spoiled_;
  std::vector<std::pair<std::ptrdiff_t, FrameNumber>> replaced_;  // Commands and frames by then.
};

const auto kSettings = std::to_array<guard::Limits>({
    {},
    {.expire_after = 1500ms},
    {.expire_after = 2000ms, .linear = {1'040'000, 9'000'000, 4'000'000}},
    {.base = guard::timing_out(50ms)},
    guard::without_deadlines(
        {.linear = {1'000'000, 9'000'000, 4'000'000}, .base = guard::timing_out(50ms)}),
    guard::without_deadlines({.base = {.timeout = 50ms}, .stop_within_um = 150'000}),
    {.stop_within_um = 150'000},
    {.expire_after = 1500ms, .stop_within_um = 60'000},
    {.base = guard::timing_out(40ms), .stop_within_um = 1'000'000},
    {.expire_after = 1500ms,
     .linear = {1'000'000, 1'500'000, 8'000'000},
     .angular = {1'500'000, 3'000'000, 12'000'000},
     .base = guard::timing_out(175ms)},
});

RC_GTEST_PROP(Promises, HoldThroughAnyHistoryAndTheRobotDrivesAfterIt, ()) {
  const auto any_below = [](int end) {
    return rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, end));
  };
  const guard::Limits limits = kSettings.at(*any_below(kSettings.size()));
  History history(limits);
  const auto events =
      *rc::gen::scale(3, rc::gen::container<std::vector<Event>>(
                             rc::gen::tuple(any_below(kKinds), rc::gen::arbitrary<std::uint32_t>(),
                                            rc::gen::oneOf(any_below(8'000), any_below(150'000)))));

  history.drive_for(500ms);
  for (const Event& event : events) history.play(event);
  // As if the power failed here.
  RC_ASSERT(history.robot.broken_promises() == std::vector<std::string>{});

  history.heal();
  history.drive_for(2s);
  RC_ASSERT(history.speed() == (limits.top == guard::Limits().top ? kFlatOut : limits.top));
  RC_ASSERT(history.robot.broken_promises() == std::vector<std::string>{});
  RC_ASSERT(history.log_attributes_truly());
  RC_ASSERT_FALSE(history.a_spoiled_plan_drove());
  RC_ASSERT_FALSE(history.a_replaced_plan_drove());
}

}  // namespace
}  // namespace leash::robot
