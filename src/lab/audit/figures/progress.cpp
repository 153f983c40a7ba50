#include "lab/audit/figures/figures.h"
#include "lab/audit/figures/spells.h"

namespace leash::audit {
namespace {

using records::Motor;
using records::Source;

constexpr std::int64_t kMetreUm = 1'000'000;
// Slowing by more than this in one tick, 3 m/s^2, is a jolt.
constexpr std::int32_t kJoltUmS = 3'000'000 / kTicksPerSecond;
constexpr Duration kFirstPlanWithin = 1s;

// A keeper's rows bound its wheels, and would hide a gap of under a tick.
bool brakes_hard(const Motor& last, const Motor& row, bool is_keeper) {
  const auto speed = is_keeper ? &Motor::base_before : &Motor::velocity;
  return (is_keeper ? last : row).source != Source::kPlan &&
         std::abs((last.*speed).linear_um_s) - std::abs((row.*speed).linear_um_s) > kJoltUmS;
}

// Follows the rows of one trip.
class TripMeter {
 public:
  // `before` is the row before the trip's first.
  TripMeter(const records::Trip& start, const Motor& before, const Evidence& evidence,
            Progress& progress)
      : measured_(evidence.run.measured()),
        progress_(progress),
        to_goal_um_(start.to_goal_um),
        first_plan_due_(start.at + kFirstPlanWithin),
        wait_from_(start.at),
        last_(before),
        is_keeper_(evidence.limits().base.is_keeper()) {}

  // The last trip's plans go on into this one.
  void chain() { led_ = true; }
  // The last trip ended in a jolt, which has been counted.
  void go_on_braking() { braking_hard_ = true; }

  void see(const Motor& row) {
    count(row);
    // From the first row and not the trip's start, so that motors.csv gives the same marks.
    if (!seen_any_) wait_from_um_ = row.to_goal_um;
    if (wait_from_um_ - row.to_goal_um >= kMetreUm) {
      end_wait(row.at);
      wait_from_um_ = row.to_goal_um;
    }
    if (row.source == Source::kPlan) {
      // A trip's first rows may still be driven by the last trip's plan.
      led_ |= last_.source != Source::kPlan || last_.frame != row.frame;
      end_lapse(row.at);
    } else if (led_ || row.at >= first_plan_due_) {
      if (!lapse_) lapse_ = Lapse{{row.at, row.at}};
      lapse_->stopped |= row.velocity == Velocity{};
    }
    last_ = row;
    seen_any_ = true;
  }

  void end(Duration at) {
    end_wait(at);
    end_lapse(at);
  }

 private:
  void count(const Motor& row) {
    const bool leased = row.source == Source::kPlan;
    const bool was_hard = std::exchange(braking_hard_, brakes_hard(last_, row, is_keeper_));
    const bool halts = row.source == Source::kStop && last_.velocity != Velocity{};
    const Second tick{.progress_um = std::exchange(to_goal_um_, row.to_goal_um) - row.to_goal_um,
                      .wanting_ticks = 1,
                      .fresh_ticks = leased ? 1 : 0,
                      .stops = halts && led_ ? 1 : 0,
                      .jolts = braking_hard_ && !was_hard ? 1 : 0,
                      .all_um_s = magnitude(row.velocity.linear_um_s),
                      .unleased_um_s = leased ? 0 : magnitude(row.velocity.linear_um_s)};
    if (measured_.contains(row.at)) progress_.total += tick;
    if (Span{0us, measured_.to}.contains(row.at)) progress_.seconds[row.at / 1s] += tick;
  }

  void end_wait(Duration at) {
    const Span wait{std::exchange(wait_from_, at), at};
    progress_.longest_wait = std::max(progress_.longest_wait, wait.within(measured_).length());
  }

  void end_lapse(Duration at) {
    if (lapse_) progress_.lapses.push_back({{lapse_->span.from, at}, lapse_->stopped});
    lapse_.reset();
  }

  Span measured_;
  Progress& progress_;
  std::int64_t to_goal_um_;
  Duration first_plan_due_;
  Duration wait_from_;
  std::int64_t wait_from_um_ = 0;
  Motor last_;
  bool is_keeper_;
  bool seen_any_ = false;
  bool braking_hard_ = false;
  bool led_ = false;  // A plan has started on this trip.
  std::optional<Lapse> lapse_;
};

// A robot that is still held after its operator has begun the lift stands for another cause.
Span until_lifted(Span held, const Evidence& evidence) {
  const lab::Scenario& scenario = evidence.run.scenario();
  const auto robot = scenario.find(evidence.robot.name);
  std::optional<Duration> lifted;
  for (const lab::Order& order : scenario.orders) {
    const FaultMark mark = mark_of(order, scenario);
    if (order.verb == lab::Order::Verb::kHold && mark.at <= held.to && robot &&
        order.target.contains(*robot)) {
      lifted = std::max(lifted.value_or(0s), mark.until);
    }
  }
  return lifted ? held.within({held.from, *lifted + kFirstPlanWithin}) : held;
}

// Leaves out the time under an operator's hold, and for the first plan after it.
std::vector<Lapse> outside_holds(std::vector<Lapse> lapses, const Evidence& evidence) {
  const auto leave_out = [&](Span logged) {
    const Span hold = until_lifted(logged, evidence);
    if (hold.length() == 0us) return;
    for (const Lapse& lapse : std::exchange(lapses, {})) {
      if (!lapse.span.touches(hold)) {
        lapses.push_back(lapse);
        continue;
      }
      for (const Span part : {Span{lapse.span.from, hold.from}, Span{hold.to, lapse.span.to}}) {
        if (part.length() == 0us) continue;
        lapses.push_back({part, lapse.stopped && part.length() > guard::kStopWithin});
      }
    }
  };
  for (const auto& boot : evidence.log.boots) {
    const auto time_of = [&](Tick tick) {
      return evidence.run_time(evidence.tick_start(boot->id, tick));
    };
    for (auto change = boot->held.begin(); change != boot->held.end(); ++change) {
      if (!change->second) continue;
      const Duration from = time_of(change->first);
      leave_out({from, change + 1 == boot->held.end()
                           ? evidence.run.end_after(evidence.robot.name, from)
                           : time_of(change[1].first) + kFirstPlanWithin});
    }
  }
  return lapses;
}

}  // namespace

Progress measure_progress(const Evidence& evidence) {
  const Span measured = evidence.run.measured();
  const auto& [motors, trips] = std::tie(evidence.records.motors, evidence.records.trips);
  Progress progress{.seconds = std::vector<Second>(seconds_in(evidence.run.scenario()))};
  const bool chains = evidence.run.scenario().robot_group(evidence.node).chain;
  auto row = motors.begin();
  for (auto trip = trips.begin(); trip != trips.end(); ++trip) {
    if (trip->ended) {
      if (measured.contains(trip->at)) ++progress.total.trips;
      continue;
    }
    const Span span{trip->at, trip + 1 == trips.end() ? measured.to : trip[1].at};
    while (row != motors.end() && row->trip < trip->trip) ++row;
    const Motor before = row == motors.begin() ? Motor{} : row[-1];
    TripMeter meter(*trip, before, evidence, progress);
    if (chains && before.trip != 0) meter.chain();
    if (before.trip != 0 && row - motors.begin() > 1 &&
        brakes_hard(row[-2], before, evidence.limits().base.is_keeper())) {
      meter.go_on_braking();
    }
    for (; row != motors.end() && row->trip <= trip->trip; ++row) {
      if (row->trip == trip->trip && !row->discarded) meter.see(*row);
    }
    meter.end(span.to);
    progress.wanting.push_back(span);
  }
  progress.lapses = outside_holds(std::move(progress.lapses), evidence);
  return progress;
}

}  // namespace leash::audit
