// The audit's rules for each kind of base, held to records that were doctored to break them.
#include "audit/doctor.h"
#include "guard/limiter.h"
#include "lab/audit/audit.h"
#include "lab/audit/promises/motion.h"
#include "lab/audit/robot_log.h"
#include "lab/records/folder.h"
#include "lab/report/conclude.h"

namespace leash::audit {
namespace {

using records::Motor;
using records::Source;

constexpr const char* kTimeout = "base_timeout_ms = 50\n";

// The robots freeze for 15 to 35 ms, so a base with a timeout often drives through it.
std::string with_freezes(const std::string& limits) {
  return limits + R"([[faults]]
at_s = 1
for_s = 0.035
every_s = 0.4131
kind = "pause"
target = "pickers"
)";
}

// Each plan's first tick freezes once it has read the clock, often until the next has begun.
std::string with_frozen_writes(const std::string& limits) {
  return limits + R"([[faults]]
at_s = 1
kind = "pause"
target = "pickers"
at_step = "sending"
hold_ms = 38
)";
}

std::vector<Motor>::iterator after_a_gap(Doctor& run, std::int32_t over_um_s = 310'000) {
  auto& rows = run.robot().motors;
  const auto before = std::ranges::adjacent_find(rows, [&](const Motor& last, const Motor& row) {
    return last.source == Source::kPlan && row.source == Source::kBrake &&
           row.tick > last.tick + 1 && last.velocity.linear_um_s > over_um_s;
  });
  if (before == rows.end()) throw std::runtime_error("no base drove through a freeze");
  return before + 1;
}

TEST(Bases, EachKindKeepsEveryPromiseThroughFreezesAndDrives) {
  for (const std::string base : {"timeout", "stamped", "keeper"}) {
    double metres = 0;
    for (int seed = 1; seed <= 6; ++seed) {
      Doctor run(with_freezes(base == "keeper" ? "" : kTimeout), base, "", seed);
      const Report report = run.audit();
      EXPECT_EQ(report.broken_promises, 0) << base << report::to_text({report});
      EXPECT_GT(report.metres, 0.5) << base << seed;
      metres += report.metres;
    }
    EXPECT_GT(metres / 6, 1) << base;
  }
}

// The base has braked to rest since the command of tick 0.
auto breaches_by_frozen_write(bool has_limiter, Tick tick, Source source, Velocity command) {
  Verdict verdict;
  MotionJudge judge("picker", guard::with_stamped_deadlines({}, 10ms), verdict);
  if (has_limiter) judge.note_wheels_ramp();
  const auto see = [&](Motor row, Duration late) {
    const Instant start = Instant(1s) + row.tick * kTickPeriod;
    row.sent = row.valid_until = start + late;
    judge.see(row, start, start, guard::kNoSpeedLimit);
  };
  see({.velocity = {600'000, 0}, .base_before = {600'000, 0}, .source = Source::kPlan}, 0ms);
  see({.tick = 10, .source = Source::kWatchdog}, 0ms);
  see({.tick = tick, .velocity = command, .source = source}, 21ms);
  return verdict.broken[kBounded].count;
}

TEST(Bases, AStampedWriteThatFrozePastItsTickJerksABaseThatHasNoLimiter) {
  EXPECT_EQ(breaches_by_frozen_write(false, 1, Source::kPlan, {600'000, 0}), 1);
  EXPECT_EQ(breaches_by_frozen_write(true, 1, Source::kPlan, {600'000, 0}), 0);
}

TEST(Bases, WheelsThatDipAndJumpBackBetweenTwoTicksNeedTheLimiter) {
  const std::string stalls = std::string(kTimeout) + R"([[faults]]
at_s = 1
for_s = 0.019
every_s = 0.1013
kind = "pause"
target = "pickers"
)";
  Doctor bare(kTimeout, "stamped", "base_limiter = false");
  const auto row = bare.first(Source::kPlan, 2s) + 1;
  ASSERT_TRUE(joined(row[-1], *row));
  ASSERT_EQ(bare.audit().broken_promises, 0);
  row->base_before.linear_um_s = row->velocity.linear_um_s - 31'000;
  EXPECT_TRUE(breaks(bare.audit(), kBounded, "it jumped"));

  Doctor limited(with_frozen_writes(stalls), "stamped");
  const Report report = limited.audit();
  EXPECT_EQ(report.broken_promises, 0) << report::to_text({report});
  EXPECT_GT(report.verdict.top_speed_um_s, 0);
}

TEST(Bases, ACommandThatMeetsBrakingWheelsStillFollowsFromItsPlan) {
  Doctor run(kTimeout, "stamped");
  const auto row = run.first(Source::kPlan, 0s) + 3;
  Motor own = *row;
  own.source = Source::kWatchdog;
  own.velocity = own.base_before = row->base_before = row->velocity;
  run.robot().motors.insert(row, own);
  EXPECT_EQ(run.audit().verdict.broken[kLogged].count, 0);
}

TEST(Bases, ALogAloneBlamesNobodyForAMissedTickAndExcusesNone) {
  const Doctor run(with_freezes(""));
  EXPECT_TRUE(breaks(audit_logs({run.dir() / "logs"}).value(), kBounded, "whether the host"));
}

TEST(Bases, ALimitersWheelsThatRiseAtTheBrakesRate) {
  Doctor run(kTimeout, "stamped");
  const auto row = run.first(Source::kPlan, 0s) + 1;
  row->base_before.linear_um_s = row[-1].base_before.linear_um_s + 60'000;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "the wheels went from"));
}

TEST(Bases, BehindALimiterAWriteThatFrozeIsHeldToTheCommandBefore) {
  Doctor run(with_frozen_writes(kTimeout), "stamped", "base_limiter = true");
  EXPECT_EQ(run.audit().broken_promises, 0);
  for (const Motor* last = nullptr; Motor & row : run.robot().motors) {
    if (row.source == Source::kWatchdog || row.discarded) continue;
    if (last && row.tick == last->tick + 1 && row.sent - last->sent > 2 * kTickPeriod) {
      row.velocity.angular_urad_s = last->velocity.angular_urad_s + 200'000;
    }
    last = &row;
  }
  EXPECT_TRUE(breaks(run.audit(), kBounded, "it jumped"));
}

TEST(Bases, AStampedWriteThatFrozeAfterASilenceIsHeldToRest) {
  EXPECT_EQ(breaches_by_frozen_write(true, 50, Source::kStop, {}), 0);
  EXPECT_EQ(breaches_by_frozen_write(true, 50, Source::kPlan, {600'000, 0}), 1);
}

TEST(Bases, AStampedStepThatIsShortThoughItsLeaseLeftItTime) {
  Doctor run(kTimeout, "stamped");
  const auto row = run.first(Source::kBrake, 3s);
  const auto accepts = [&](Duration expires, Duration next_look) {
    for (records::Frame& frame : run.robot().frames) {
      if (frame.frame == row[-1].frame) frame.captured = row->sent + expires - 490ms;
    }
    row[-1].sent = row->sent - 9ms;
    row[-1].valid_until = row->sent + next_look;
    row->velocity = guard::brake({}, row[-1].velocity, 1, 2);
    return !breaks(run.audit(), kStops,
                   place_of(Doctor::kRobot, *row) + ": with no plan it did not brake");
  };
  EXPECT_TRUE(accepts(3ms, 12ms));
  EXPECT_FALSE(accepts(7ms, 12ms)) << "a step of three quarters had time";
}

TEST(Bases, AKeepersLogPassesAloneAndItsWheelsStayNearIt) {
  Doctor run("expire_after_ms = 200\n", "keeper");
  EXPECT_EQ(audit_logs({run.dir() / "logs"}).value().broken_promises, 0);
  ASSERT_FALSE(run.robot().renewals.empty());
  for (const Motor& row : run.robot().motors) {
    EXPECT_NEAR(row.base_before.linear_um_s, row.velocity.linear_um_s, 150'000) << row.tick;
  }
}

TEST(Bases, ALogOfSlowedPlansPassesAloneAndNotWithoutItsTop) {
  Doctor run(kTimeout, "timeout");
  ASSERT_EQ(run.audit().verdict.top_speed_um_s, 920'000);
  EXPECT_EQ(audit_logs({run.dir() / "logs"}).value().broken_promises, 0);
  run.change_log([](log::Record& record) {
    if (record.has_boot()) record.mutable_boot()->mutable_linear()->set_top_per_s(0);
  });
  EXPECT_TRUE(breaks(audit_logs({run.dir() / "logs"}).value(), kLogged, "does not follow"));
}

TEST(Bases, ACommandOverTheTop) {
  Doctor run(kTimeout, "timeout");
  std::ranges::find(run.robot().motors, 920'000, [](const Motor& row) {
    return row.velocity.linear_um_s;
  })->velocity.linear_um_s += 1;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "is too fast"));
}

TEST(Bases, ABaseThatKeepsACommandPastItsTimeout) {
  Doctor run(kTimeout, "timeout");
  run.first(Source::kBrake, 3s)->valid_until += 1ms;
  EXPECT_TRUE(breaks(run.audit(), kStops, "may keep to this command for 51 ms"));
}

void delay_on_link(Motor& row, Duration delay) {
  row.at += delay;
  row.valid_until += delay;
}

TEST(Bases, ATimeoutCountsFromAnArrivalWithin12Ms) {
  Doctor run(kTimeout, "timeout");
  const auto row = run.first(Source::kBrake, 3s);
  delay_on_link(*row, 11'990us);
  EXPECT_EQ(run.audit().broken_promises, 0) << report::to_text({run.audit()});
  row->valid_until += 10us;
  EXPECT_TRUE(breaks(run.audit(), kStops, "may keep to this command"));
  row->valid_until -= 10us;
  delay_on_link(*row, 20us);
  EXPECT_TRUE(breaks(run.audit(), kStops, "may keep to this command"));
}

TEST(Bases, AStallExcusesALateArrivalButNoLateStop) {
  Doctor run(kTimeout, "timeout");
  auto& rows = run.robot().motors;
  const auto row = run.first(Source::kBrake, 3s);
  const Duration sent = row->at;
  delay_on_link(*row, 18ms);
  run.host.hold_ups.push_back({sent, 2ms});
  EXPECT_TRUE(breaks(run.audit(), kStops, "may keep to this command")) << "too short a stall";
  run.host.hold_ups.back() = {sent - 10ms, 10ms};
  EXPECT_TRUE(breaks(run.audit(), kStops, "may keep to this command")) << "it had ended";
  run.host.hold_ups.back() = {sent, 18ms};
  EXPECT_EQ(run.audit().broken_promises, 0) << report::to_text({run.audit()});

  delay_on_link(*row, 302ms);
  run.host.hold_ups.back() = {sent, 320ms};
  rows.erase(row + 1, row + 17);
  EXPECT_TRUE(breaks(run.audit(), kStops, "it had not stopped"));
}

// The base rests that long after P3's limit. A row of that source shows it, after that long on the
// link.
bool a_stop_by_the_timeout_breaks(Duration over, Source shown_by, Duration on_link = 0ms) {
  Doctor run(kTimeout, "timeout");
  auto& rows = run.robot().motors;
  const auto brake = run.first(Source::kBrake, 3s);
  const Duration ramp = 1us * (brake->velocity.linear_um_s / 4);
  EXPECT_GT(ramp, 150ms);
  // The base is left to brake by itself from then, and shows that it rests a row too late.
  const Duration blend = kTickPeriod + ramp - 1us * (brake[-1].velocity.linear_um_s / 4);
  const Instant lapses = brake->sent + blend + 300ms + over - ramp;
  const auto rest =
      std::find_if(brake, rows.end(), [&](const Motor& row) { return row.at > brake->at + 330ms; });
  Motor own = *brake;
  own.source = Source::kWatchdog;
  own.sent = lapses;
  own.at += lapses - brake->sent;
  Motor stands = own;
  stands.velocity = stands.base_before = {};
  stands.source = shown_by;
  stands.sent += ramp + 15ms - on_link;
  stands.at += ramp + 15ms;
  rows.insert(rows.erase(brake + 1, rest), {own, stands});
  return breaks(run.audit(), kStops, "it had not stopped");
}

TEST(Bases, AStopByTheTimeoutIsTimedExactly) {
  for (const Duration over : {-1ms, 1ms}) {
    EXPECT_EQ(a_stop_by_the_timeout_breaks(over, Source::kWatchdog), over > 0ms);
    EXPECT_EQ(a_stop_by_the_timeout_breaks(over, Source::kStop), over > 0ms);
    EXPECT_EQ(a_stop_by_the_timeout_breaks(over, Source::kStop, 30ms), over > 0ms);
  }
}

TEST(Bases, AStopThatAKeeperEndsBeforeItsFirstOwnRowIsTimedExactly) {
  for (const Duration over : {-1ms, 1ms}) {
    Doctor run("stop_within_m = 0.01\n", "keeper");
    auto& rows = run.robot().motors;
    const auto first = run.first(Source::kBrake, 3s);
    const auto last = first + 8;
    const Instant rests = first->sent + 300ms + over;
    last->valid_until = rests - 1us * (last->velocity.linear_um_s / 4);
    Motor stands = *first;
    stands.source = Source::kWatchdog;
    stands.velocity = stands.base_before = {};
    stands.sent += 315ms;
    stands.at += 315ms;
    rows.insert(rows.erase(last + 1, first + 17), stands);
    EXPECT_EQ(bool(breaks(run.audit(), kStops, "it had not stopped")), over > 0ms);
    last->base_before = {last->velocity.linear_um_s - 8000, 0};
    EXPECT_FALSE(breaks(run.audit(), kStops, "it had not stopped")) << "its wheels were 2 ms ahead";
    last[1].velocity = last[1].base_before = {10'000, 0};
    EXPECT_TRUE(breaks(run.audit(), kStops, "it had not stopped")) << "but they still turn";
  }
}

TEST(Bases, ACommandAfterAFreezeThatDoesNotBrake) {
  Doctor run(with_freezes(kTimeout), "timeout");
  const auto row = after_a_gap(run);
  row->velocity = row[-1].velocity;
  EXPECT_TRUE(breaks(run.audit(), kStops, "after a gap it did not brake"));
}

TEST(Bases, AStepMayHoldTheSpeedOnlyIfItUndoesTheRiseOfTheOneTickThatWasLost) {
  Doctor run(with_freezes("base_timeout_ms = 80\nbrake = 5\nturn_brake = 8\n"), "timeout");
  const auto row = after_a_gap(run, 0);
  ASSERT_EQ(row->tick, row[-1].tick + 2);
  // The simulator loses no command, so the log is made to say that of each skipped tick.
  run.change_log([](log::Record& record) {
    if (record.missed().ticks() != 1) return;
    record.set_tick(record.tick() + 1);
    record.mutable_missed()->set_ticks(0);
    record.mutable_missed()->set_sent_late(true);
  });
  const auto logged = read_log({records::log_folder(run.dir(), Doctor::kRobot, 0)}).value();
  const auto& rows = logged.find(row->boot)->rows;
  const auto lost = std::ranges::find(rows, row->tick - 1, &LoggedRow::tick);
  ASSERT_NE(lost, rows.end());
  row->velocity =
      guard::brake(lab::parse_scenario(run.scenario).value().robots[0].limits, lost->command);
  const auto accepts = [&](Tick gap, std::int32_t faster_um_s) {
    row->velocity.linear_um_s += faster_um_s;
    row[-1].velocity = row->velocity;
    row[-1].tick = row->tick - 1 - gap;
    return !breaks(run.audit(), kStops, "after a gap it did not brake");
  };
  EXPECT_TRUE(accepts(1, 0));
  EXPECT_FALSE(accepts(2, 0));
  EXPECT_FALSE(accepts(1, 1000));
}

TEST(Bases, APlanThatGoesOnAfterAFreeze) {
  Doctor run(with_freezes(kTimeout), "timeout");
  after_a_gap(run)->source = Source::kPlan;
  EXPECT_TRUE(breaks(run.audit(), kStops, "after a gap it did not brake"));
}

TEST(Bases, ACommandAfterAFreezeThatBrakesForLongerThanItLasted) {
  Doctor run(with_freezes(kTimeout), "timeout");
  const auto row = after_a_gap(run);
  row->velocity.linear_um_s = row[-1].velocity.linear_um_s - 300'000;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "it jumped"));
  EXPECT_TRUE(breaks(run.audit(), kBounded, "sooner than its rates allow"));
}

TEST(Bases, AKeepersWheelsThatJump) {
  Doctor run("", "keeper");
  run.first(Source::kBrake, 3s)[2].base_before.linear_um_s -= 10'000;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "the wheels went from"));
}

TEST(Bases, AKeepersWheelsThatStillTurnWhenItIsToldZero) {
  Doctor run("", "keeper");
  run.first(Source::kStop, 3s)->base_before.linear_um_s = 400'000;
  EXPECT_TRUE(breaks(run.audit(), kStops, "it had not stopped"));
}

}  // namespace
}  // namespace leash::audit
