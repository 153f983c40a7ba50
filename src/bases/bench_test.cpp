#include "bases/bench_test.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/try.h"
#include "guard/limiter.h"

namespace leash::bases {
namespace {

constexpr Duration kCruise = 700ms;
constexpr Duration kSteady = 300ms;  // The end of the cruise, in which the wheels have caught up.
constexpr Duration kSettle = 200ms;
constexpr Duration kOdometryLasts = 250ms;
constexpr Duration kReadyWithin = 10s;
constexpr Duration kRestWithin = 1500ms;
constexpr int kMostSpoiltInARow = 10;

// One trial's axis, direction and speed.
struct Stroke {
  Velocity target;
  bool turns = false;

  [[nodiscard]] double along(Velocity velocity) const {
    const auto axis = turns ? &Velocity::angular_urad_s : &Velocity::linear_um_s;
    return velocity.*axis / (target.*axis < 0 ? -1e6 : 1e6);
  }
  [[nodiscard]] double top() const { return along(target); }
  [[nodiscard]] const char* unit() const { return turns ? "rad/s" : "m/s"; }
};

// The nearest to `velocity` that lies between rest and `bound`, on each axis.
Velocity within(Velocity velocity, Velocity bound) {
  const auto axis = [](std::int32_t speed, std::int32_t most) {
    return std::clamp(speed, std::min(0, most), std::max(0, most));
  };
  return {axis(velocity.linear_um_s, bound.linear_um_s),
          axis(velocity.angular_urad_s, bound.angular_urad_s)};
}

class Bench {
 public:
  Bench(const io::Clock& clock, host::MotorBase& base, const BenchOdometry& odometry,
        Attendant& attendant, const guard::Limits& limits, bool on_floor)
      : clock_(clock),
        base_(base),
        odometry_(odometry),
        attendant_(attendant),
        limits_(limits),
        on_floor_(on_floor) {}

  [[nodiscard]] double top(bool turns) const { return stroke_of(turns, 1).top(); }

  Result<BenchStop> measure(bool turns, double share) {
    std::optional<BenchStop> stop;
    const auto trial = [&]() -> Result<bool> {
      stop = TRY(attempt(stroke_of(turns, share)));
      return stop.has_value();
    };
    TRY(until_unspoilt(trial));
    reverses_ = !reverses_;
    stop->is_from_top = share == 1;
    attendant_.tell(fmt::format(
        "  from {:.2f} {}: it began to brake after {} ms, and rested after {} ms\n",
        stop->fall.from, turns ? "rad/s" : "m/s", stop->fall.held / 1ms, stop->fall.took / 1ms));
    return *stop;
  }

  // A base that reads stamps must not move for a command that has timed out by its stamp.
  Result<> check_stamps() {
    return until_unspoilt([&] { return offer_stale(stroke_of(false, 0.25)); });
  }

 private:
  // All motion is in here, so it begins from rest, and ends in a brake whatever has happened.
  Result<> until_unspoilt(const std::function<Result<bool>()>& trial) {
    for (int spoilt = 0; spoilt < kMostSpoiltInARow; spoilt += paused_ ? 0 : 1) {
      TRY(get_ready());
      const Result<bool> counts = trial();
      TRY(brake());
      if (TRY(counts)) return {};
    }
    return fail(
        "{} trials in a row were spoilt by a late command or a gap in odometry; give this program "
        "real-time priority, and odometry at 50 Hz or more",
        kMostSpoiltInARow);
  }

  // On the floor it heads back to where the test began, however often trials are repeated.
  // Otherwise trials take turns in direction, since a base may stop in only one.
  [[nodiscard]] Stroke stroke_of(bool turns, double share) const {
    const double radius_m = limits_.min_radius_um / 1e6;
    double linear = limits_.linear.max_per_s;
    double angular = turns ? limits_.angular.max_per_s : 0;
    if (turns) linear = std::min(linear, angular * radius_m);
    if (radius_m > 0) angular = std::min(angular, linear / radius_m - 100);  // Less, for rounding.
    const bool travels = on_floor_ && linear > 0;
    if (travels ? odometry_.way_m() > start_m_ + 0.01 : reverses_) share = -share;
    return {{static_cast<std::int32_t>(share * linear), static_cast<std::int32_t>(share * angular)},
            turns};
  }

  // False if it was paused or spoilt.
  Result<bool> offer_stale(const Stroke& stroke) {
    for (Duration offered{}; offered < kCruise; offered += kTickPeriod) {
      if (!TRY(advance(stroke, -5ms))) return false;
      if (stroke.along(latest().value_or(Velocity{})) > stroke.top() / 2) {
        return fail(
            "the base obeyed a command whose stamp had timed out; remove cmd_vel_timeout_ms, or "
            "set it to the controller's own");
      }
    }
    return true;
  }

  [[nodiscard]] std::optional<Velocity> latest(Duration age = kOdometryLasts) const {
    const auto readings = odometry_.between(clock_.now() - age, clock_.now());
    return readings.empty() ? std::nullopt : std::optional(readings.back().velocity);
  }

  [[nodiscard]] std::vector<SpeedAt> speeds_since(Instant from, const Stroke& stroke) const {
    std::vector<SpeedAt> speeds;
    const Duration behind = odometry_.least_age();
    for (const auto& [measured, velocity] : odometry_.between(from - behind, clock_.now())) {
      speeds.push_back({measured + behind, stroke.along(velocity)});
    }
    return speeds;
  }

  // Takes a tick. False if the command was lost, or too late to go on from the last.
  bool command(Velocity velocity, guard::Source source, Duration life = guard::kCommandLife) {
    const Instant now = clock_.now();
    const bool is_late = now > told_at_ + kTickPeriod + guard::kLongestStall;
    if (is_late && source == guard::Source::kPlan) return false;
    told_ = velocity;
    base_.send({.tick = ++tick_,
                .velocity = velocity,
                .source = source,
                .valid_until = now + life,
                .accept_by = now + kTickPeriod});
    told_at_ = now;
    clock_.sleep_until(now + kTickPeriod);
    return base_.left_at().value_or(now) <= now + kTickPeriod;
  }

  Result<> heed_attendant() {
    const Attendant::Wish wish = attendant_.wish(clock_.now());
    if (wish == Attendant::Wish::kEnd) return fail("the test was ended before it was complete");
    paused_ = wish == Attendant::Wish::kPause;
    return {};
  }

  // The test watches odometry itself.
  [[nodiscard]] bool is_restrained(const guard::Senses& senses) const {
    return senses.local_stop && base_.stop_reason() != log::Hindrance::BASE_UNWATCHED;
  }

  Result<> get_ready() {
    for (Instant last_ready = clock_.now();;) {
      TRY(heed_attendant());
      const guard::Senses senses = base_.sense();
      const bool is_taken = command({}, guard::Source::kStop);
      const char* lack = is_restrained(senses)
                             ? "a stop, hold or limit is on, or the keeper is not ready"
                         : !latest()            ? "no fresh odometry arrives"
                         : !senses.base_at_rest ? "the wheels are not at rest"
                         : !is_taken            ? "commands do not reach the base in time"
                                                : nullptr;
      if (lack == nullptr && !paused_) return {};
      if (lack == nullptr)
        last_ready = clock_.now();
      else if (clock_.now() > last_ready + kReadyWithin)
        return fail("{}", lack);
    }
  }

  // False while the attendant pauses.
  Result<bool> may_go(const Stroke& stroke) {
    TRY(heed_attendant());
    if (is_restrained(base_.sense()))
      return fail("a stop, hold or limit came on, or the keeper was lost");
    const std::optional<Velocity> read = latest();
    if (!read) return fail("odometry ceased, or this computer stalled");
    const Velocity meant = within(*read, stroke.target);
    if (std::abs(read->linear_um_s - meant.linear_um_s) > 150'000 ||
        std::abs(read->angular_urad_s - meant.angular_urad_s) > 450'000) {
      return fail(
          "told {:.2f} m/s and {:.2f} rad/s, the wheels showed {:.2f} and {:.2f}; check the signs "
          "and scales of the motors and encoders",
          told_.linear_um_s / 1e6, told_.angular_urad_s / 1e6, read->linear_um_s / 1e6,
          read->angular_urad_s / 1e6);
    }
    return !paused_;
  }

  Result<bool> advance(const Stroke& stroke, Duration life) {
    return TRY(may_go(stroke)) && command(guard::step_within_radius(limits_, told_, stroke.target),
                                          guard::Source::kPlan, life);
  }

  // Absent if it was paused or spoilt. Whatever it gives, the wheels may still turn.
  Result<std::optional<BenchStop>> attempt(const Stroke& stroke) {
    const Instant start = clock_.now();
    std::vector<SpeedAt> commands;
    for (Duration cruised{}; cruised < kCruise;) {
      if (!TRY(advance(stroke, guard::kCommandLife))) return std::nullopt;
      commands.push_back({told_at_, stroke.along(told_)});
      if (told_ == stroke.target) cruised += kTickPeriod;
    }
    const std::vector rise = speeds_since(start, stroke);
    const auto first_over = [&](const std::vector<SpeedAt>& all, double share) {
      return std::ranges::find_if(all, [&](auto& at) { return at.speed >= share * stroke.top(); });
    };
    const auto lag_at = [&](double share) {
      return first_over(rise, share)->measured - first_over(commands, share)->measured;
    };
    if (first_over(rise, 0.85) == rise.end()) {
      return fail("the wheels did not reach {:.2f} {}; is the base on, and does it listen?",
                  stroke.top(), stroke.unit());
    }
    if (!TRY(keep_silent(stroke))) return std::nullopt;
    const std::optional<Fall> fall = find_fall(speeds_since(told_at_ - kSteady, stroke), told_at_);
    if (!fall) return std::nullopt;
    // Old stamps are of a clock that is behind, or of a delay. Only a delay shows in the rise too.
    const Duration delayed = std::clamp(lag_at(0.1), 0us, odometry_.least_age());
    return BenchStop{stroke.turns, stroke.top(), *fall, lag_at(0.1), lag_at(0.5), true, delayed};
  }

  // Until the wheels rest, but no longer than a base that could keep P3 would need.
  Result<bool> keep_silent(const Stroke& stroke) {
    while (!base_.sense().base_at_rest ||
           stroke.along(latest().value_or(told_)) > stroke.top() / 4) {
      if (!TRY(may_go(stroke))) return false;
      const std::vector late = speeds_since(told_at_ + guard::kStopWithin, stroke);
      if (!late.empty() && (late.back().speed > 0.8 * stroke.top() ||
                            late.back().measured > told_at_ + kRestWithin)) {
        return fail(
            "{} ms after the last command, the wheels still ran at {:.2f} {}, so the test braked "
            "them. The base must brake by itself: set its timeout to 40 ms",
            (late.back().measured - told_at_) / 1ms, late.back().speed, stroke.unit());
      }
      clock_.sleep_until(clock_.now() + 5ms);
    }
    // Odometry may tell of the rest later, or the wheels may not stay so.
    for (Duration rested{}; rested < kSettle; rested += kTickPeriod) {
      if (!TRY(may_go(stroke))) return false;
      clock_.sleep_until(clock_.now() + kTickPeriod);
    }
    return true;
  }

  // It never tells the wheels to go faster than they are known to, since they may have slowed.
  Result<> brake() {
    const Instant give_up = clock_.now() + kRestWithin;
    do {
      const Velocity from = within(latest(kOdometryLasts / 2).value_or(Velocity{}), told_);
      command(guard::brake(limits_, from), guard::Source::kBrake);
      if (base_.sense().base_at_rest && told_ == Velocity{}) return {};
    } while (clock_.now() < give_up || told_ != Velocity{});
    return fail("THE WHEELS MAY STILL TURN: they were told to stop, but {}. Cut the motors' power",
                latest() ? "show no rest" : "odometry has ceased");
  }

  const io::Clock& clock_;
  host::MotorBase& base_;
  const BenchOdometry& odometry_;
  Attendant& attendant_;
  const guard::Limits limits_;
  const bool on_floor_;
  const double start_m_ = odometry_.way_m();
  Tick tick_ = 0;
  Velocity told_;
  Instant told_at_;
  bool paused_ = false;
  bool reverses_ = false;
};

std::string ask_consent(Attendant& attendant, const guard::Limits& limits) {
  const double top = limits.linear.max_per_s / 1e6;
  const double rise_s = top / (limits.linear.accel_per_s2 / 1e6);
  return attendant.ask(fmt::format(
      "This test DRIVES THE WHEELS, at up to {:g} m/s and {:g} rad/s. No camera looks out, and no "
      "order\nfrom a relay reaches it. Keep an emergency stop in your other hand.\n\n"
      "  lifted  The wheels are off the ground. Do this first.\n"
      "  floor   The robot carries its full load, and has {:.0f} m of clear floor on every side.\n"
      "          It drives forward, backward and around.\n\n"
      "Type one of these words, or anything else to leave: ",
      top, limits.angular.max_per_s / 1e6,
      std::ceil(top * (rise_s / 2 + to_seconds(kCruise + kRestWithin)))));
}

}  // namespace

void BenchOdometry::add(Instant stamp, Duration age, double linear_m_s, double angular_rad_s) {
  const auto micro = [](double speed) {
    return static_cast<std::int32_t>(std::clamp(speed, -1e3, 1e3) * 1e6);
  };
  const std::lock_guard lock(mutex_);
  const auto admitted = gate_.admit(stamp + age, stamp, linear_m_s, angular_rad_s);
  if (!admitted) return;
  const Instant measured = *admitted;
  if (!readings_.empty()) {
    way_m_ +=
        linear_m_s * to_seconds(std::min(measured - readings_.back().measured, kOdometryLasts));
  }
  readings_.push_back({measured, {micro(linear_m_s), micro(angular_rad_s)}});
  ages_.push_back(std::max(age, 0us));
}

Duration BenchOdometry::least_age() const {
  const std::lock_guard lock(mutex_);
  return ages_.empty() ? 0us : *std::ranges::min_element(ages_);
}

double BenchOdometry::way_m() const {
  const std::lock_guard lock(mutex_);
  return way_m_;
}

std::vector<keeper::Odometry> BenchOdometry::between(Instant from, Instant until) const {
  const std::lock_guard lock(mutex_);
  return {
      std::ranges::lower_bound(readings_, std::min(from, until), {}, &keeper::Odometry::measured),
      std::ranges::lower_bound(readings_, until, {}, &keeper::Odometry::measured)};
}

Result<std::string> run_bench_test(const io::Clock& clock, host::MotorBase& base,
                                   const BenchOdometry& odometry, Attendant& attendant,
                                   const BenchClaims& claims, int trials) {
  if (trials < 1 || trials > kMostBenchTrials) {
    return fail("the trials must be from 1 to {}", kMostBenchTrials);
  }
  const std::string place = ask_consent(attendant, claims.limits);
  const bool on_floor = place == "floor";
  if (!on_floor && place != "lifted") return fail("nobody agreed, so nothing was driven");
  attendant.tell("Hold the space bar to drive. Let go to brake. Any other key ends the test.\n");

  Bench bench(clock, base, odometry, attendant, claims.limits, on_floor);
  std::vector<BenchStop> stops;
  for (const bool turns : {false, true}) {
    // Two slower trials come first, in which a base that never stops does little harm.
    for (int trial = -2; trial < trials; ++trial) {
      const BenchStop stop = TRY(bench.measure(turns, std::min(1.0, std::exp2(trial))));
      if (trial >= 0) stops.push_back(stop);
    }
  }
  if (claims.kind == guard::BaseContract::Kind::kStamped) TRY(bench.check_stamps());
  BenchAdvice advice = TRY(advise(claims, stops, on_floor));
  // Each stop that is late lowers the advice, so this ends.
  while (const auto speed = advice.untried[0] ? advice.untried[0] : advice.untried[1]) {
    const bool turns = !advice.untried[0];
    stops.push_back(TRY(bench.measure(turns, *speed / bench.top(turns))));
    advice = TRY(advise(claims, stops, on_floor));
  }
  attendant.tell(on_floor ? "Put these lines in the robot's config.\n"
                          : "These lines suit lifted wheels. Now test on the floor.\n");
  return advice.lines;
}

}  // namespace leash::bases
