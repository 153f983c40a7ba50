#include "bases/bench_findings.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/time.h"
#include "base/try.h"
#include "host/robot/motors/following_check.h"

namespace leash::bases {
namespace {

const char* who_else_brakes(const guard::BaseContract& base) {
  if (base.is_keeper()) return "  # Give the firmware the same.";
  return base.reads_stamps() ? "  # Give the controller's limiter the same." : "";
}

constexpr Duration kLongestOdometryGap = 110ms;
constexpr Duration kMostDoubt = 22ms;  // A period of odometry at 50 Hz, and some jitter.

std::int64_t ms_up(Duration time) {
  return std::chrono::ceil<std::chrono::milliseconds>(time).count();
}

double middle_of(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

double fall_rate(const SpeedAt& from, const SpeedAt& to) {
  return (from.speed - to.speed) / to_seconds(to.measured - from.measured);
}

double hundredths_down(double value) { return std::floor(value * 100 + 1e-6) / 100; }

struct AxisAdvice {
  double brake = 0;
  std::optional<double> untried;
  std::string lines;
};

// Neither value is raised, since nothing faster was tried.
Result<AxisAdvice> advise_axis(const BenchClaims& claims, std::span<const BenchStop> stops,
                               bool turns, Duration held, double most_brake = HUGE_VAL) {
  const guard::AxisLimits& stated = turns ? claims.limits.angular : claims.limits.linear;
  const double stated_brake = stated.brake_per_s2 / 1e6;
  const Duration ramp = guard::kStopWithin - held;
  double weakest = stated_brake;
  double least_told = 0;
  bool was_late = false;  // From that speed.
  for (const BenchStop& stop : stops) {
    if (stop.turns != turns) continue;
    const Duration falling = stop.fall.took - std::min(stop.fall.held, held);
    // Encoders that read high must not flatter the brake.
    weakest = std::min(weakest, std::min(stop.told, stop.fall.from) / to_seconds(falling));
    was_late &= std::exchange(least_told, stop.told) == stop.told;
    was_late |= falling > ramp;
  }
  // A keeper's rates must equal the config's, so an error of measurement changes only the top.
  const double brake =
      std::min(most_brake, weakest < 0.95 * stated_brake ? hundredths_down(weakest) : stated_brake);
  const double can_stop = std::min(brake, weakest) * to_seconds(ramp);
  const double top = std::min(stated.max_per_s / 1e6, hundredths_down(can_stop));
  if (top < 0.05 * stated.max_per_s / 1e6) {
    return fail(
        "the base cannot stop within 300 ms from any useful speed; shorten its timeout and its "
        "ramp, and turn off any filter on odometry");
  }
  return AxisAdvice{
      brake, was_late ? std::optional(top) : std::nullopt,
      fmt::format("{} = {:g}{}\n{} = {:g}{}\n", turns ? "max_turn_rate" : "max_speed", top,
                  top < 0.95 * stated.max_per_s / 1e6
                      ? "  # Lowered. A filter on odometry also makes stops look slow."
                      : "",
                  turns ? "turn_brake" : "brake", brake,
                  brake < stated_brake ? who_else_brakes(claims.limits.base) : "")};
}

// Where the wheels come to stay at rest. A lone zero, or one on their way past rest, is not that.
auto find_rest(std::span<const SpeedAt> speeds, double cruise, double noise) {
  // Most encoders are noisy only while they turn, so they show a creep that is below that noise.
  const bool ends_quiet = std::ranges::all_of(speeds, [&](const SpeedAt& at) {
    return at.measured < speeds.back().measured - 100ms || std::abs(at.speed) <= 0.003 * cruise;
  });
  if (ends_quiet) noise = 0.01 * cruise;
  const auto moves = [&](const SpeedAt& at) {
    return std::abs(at.speed) > (ends_quiet ? noise : std::max(2 * noise, 0.1 * cruise));
  };
  return std::find_if(std::find_if(speeds.rbegin(), speeds.rend(), moves).base(), speeds.end(),
                      [&](const SpeedAt& at) { return at.speed <= noise; });
}

}  // namespace

std::optional<Fall> find_fall(std::span<const SpeedAt> speeds, Instant last_command) {
  std::vector<double> cruising;
  for (const SpeedAt& each : speeds) {
    if (each.measured <= last_command) cruising.push_back(each.speed);
  }
  if (cruising.empty()) return std::nullopt;
  const double cruise = middle_of(cruising);
  for (double& speed : cruising) speed = std::abs(speed - cruise);
  const double noise = std::min(std::max(0.01 * cruise, 4 * middle_of(cruising)), 0.25 * cruise);

  const auto rest = find_rest(speeds, cruise, noise);
  if (cruise <= 0 || rest == speeds.end() || rest->measured <= last_command) return std::nullopt;
  auto before = rest;  // The last reading before the fall.
  double steepest = 0;
  for (; before->speed < cruise - noise; --before) {
    if (before->measured - before[-1].measured > kLongestOdometryGap) return std::nullopt;
    steepest = std::max(steepest, fall_rate(before[-1], *before));
  }
  // Both ends lie between two readings, and each is put as late as the speeds around it allow.
  if (rest - before <= 2) {  // It fell too quickly to show its slope.
    const Duration doubt = before[1].measured - before->measured;
    if (doubt > kMostDoubt) return std::nullopt;
    return Fall{before[1].measured - last_command, rest->measured + 1us - last_command, cruise,
                doubt};
  }
  const Instant began = before[1].measured - from_seconds((cruise - before[1].speed) / steepest);
  Instant ended = rest->measured + from_seconds(std::max(0.0, rest->speed) / steepest);
  if (const double rate = fall_rate(rest[-2], rest[-1]); rate > 1e-3 && rest[-1].speed > 0) {
    ended = std::min(ended, rest[-1].measured + from_seconds(rest[-1].speed / rate));
  }
  return Fall{began - last_command, ended - last_command, cruise};
}

Result<BenchAdvice> advise(const BenchClaims& claims, std::span<const BenchStop> stops,
                           bool on_floor) {
  using enum guard::BaseContract::Kind;
  const auto [soonest, latest] =
      std::ranges::minmax(stops, {}, [](const BenchStop& stop) { return stop.fall.held; });
  Duration held = guard::kCommandLife;
  Duration responds{};
  Duration trails{};
  for (const BenchStop& stop : stops) {
    if (!stop.is_from_top) continue;  // Noise blurs the start of a slower one.
    held = std::max<Duration>(held, ms_up(stop.fall.held) * 1ms);
    if (!stop.turns) responds = std::max(responds, stop.responds);
    trails = std::max(trails, stop.trails);
  }

  // The first step of a brake makes up for a base that began to brake a tick before its timeout.
  const Duration least_hold =
      std::max(guard::kCommandLife, latest.fall.held - latest.fall.doubt) - kTickPeriod;
  std::string lines = "[limits]\n";
  if (claims.kind == kDeadlines || claims.kind == kKeeper) {
    if (held > guard::kCommandLife + responds + kTickPeriod / 2) {
      return fail(
          "the base began to brake {} ms after a command's deadline, so it does not obey "
          "deadlines; mend its firmware, or test it as a base that only knows a timeout",
          (held - guard::kCommandLife) / 1ms);
    }
  } else if (soonest.fall.held < least_hold) {
    return fail(
        "the base held its last command for {} to {} ms, but Leash needs 40 ms or more, and always "
        "the same to within 20; set its timeout to 40 ms, and run its loop and its odometry at "
        "100 Hz. Noisy odometry can look so too",
        soonest.fall.held / 1ms, ms_up(latest.fall.held));
  } else if (claims.kind == kTimeout && soonest.fall.held - soonest.delayed < least_hold) {
    return fail(
        "odometry arrives up to {} ms late, so the base's timeout may be anything from {} to {} "
        "ms, but Leash must know it to within 20; hand each reading on as soon as it is measured",
        ms_up(soonest.delayed), (soonest.fall.held - soonest.delayed) / 1ms,
        ms_up(latest.fall.held));
  } else {
    // The stamps were set back, so that a command timed out at its deadline.
    if (claims.kind == kStamped) {
      held = claims.stamp_timeout + std::max<Duration>(held - guard::kCommandLife, 1ms);
    }
    lines += fmt::format("base_timeout_ms = {}\n", held / 1ms);
  }
  const AxisAdvice angular = TRY(advise_axis(claims, stops, true, held));
  // A steered base's brake must not tighten its turn.
  const double radius_m = claims.limits.min_radius_um / 1e6;
  const double most_brake = radius_m > 0 ? hundredths_down(angular.brake * radius_m) : HUGE_VAL;
  const AxisAdvice linear = TRY(advise_axis(claims, stops, false, held, most_brake));
  lines += linear.lines + angular.lines;
  // Lifted wheels follow more closely than loaded ones.
  if (on_floor) {
    const Duration lag = std::clamp<Duration>(trails + 50ms, 60ms, host::FollowingCheck::kMaxLag);
    lines += fmt::format("\n[odometry]\nlag_ms = {}\n", ms_up(lag));
  }
  return BenchAdvice{lines, {linear.untried, angular.untried}};
}

}  // namespace leash::bases
