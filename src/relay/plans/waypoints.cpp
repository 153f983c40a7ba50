#include "relay/plans/waypoints.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <numbers>
#include <utility>

namespace leash::relay {
namespace {

// A turn is not counted as made in the part of a plan that has passed before it drives, and until
// the wheels have followed. At most so much is left out.
constexpr double kSettleS = 0.1;
constexpr double kMayPassS = 0.38;
// Aiming this far ahead keeps such late steering steady. See journal/waypoints.md.
constexpr double kAheadS = 1.2;
// A path that gets no further than this in that time is a model's way to say "stay".
constexpr double kStillM = 0.02;
// Nor does a point that is nearer than this say much of a direction.
constexpr double kLeastAimM = 0.1;
// Noise leaves a waypoint at most so many times the path's roughness from its place.
constexpr double kNoiseInRoughness = 4;
// Sooner than this, a wait cannot be told from a gentle start.
constexpr double kShortestWaitS = 0.5;
constexpr double kSpreadOverS = 1;
// A path stops if it ends slower than this, or at under a quarter of its top speed.
constexpr double kStoppingMS = 0.05;
// With fewer waypoints, one stop or corner would pass for noise.
constexpr std::size_t kLeastToSmooth = 7;
// Noise seldom bends a path by over so many times its roughness.
constexpr double kBendInRoughness = 2;
// Between few or sparse waypoints, the path's own shape looks rough.
constexpr double kMostNoiseM = 0.06;

// How far the path, as a rule, departs from a steady acceleration. Zero if it is too short to say.
double roughness_m(std::span<const Place> waypoints) {
  std::vector<double> jerks;
  for (std::size_t i = 2; i < waypoints.size(); ++i) {
    const Place first = i == 2 ? Place{} : waypoints[i - 3];
    jerks.push_back(std::abs(waypoints[i] - 3.0 * (waypoints[i - 1] - waypoints[i - 2]) - first));
  }
  if (jerks.empty()) return 0;
  const auto middle = jerks.begin() + std::ssize(jerks) / 2;
  std::ranges::nth_element(jerks, middle);
  return *middle;
}

// How far noise may seem to move or bend the path. A short path's corner must not pass for it.
double noise_of(std::span<const Place> waypoints, double rough_m) {
  const double noise_m = kBendInRoughness * rough_m;
  return std::min(noise_m, kMostNoiseM * (waypoints.size() < kLeastToSmooth ? 1 : 4));
}

// Past its end, the path goes on along its last leg.
Place place_at(std::span<const Place> waypoints, double legs) {
  const auto leg = std::min(static_cast<std::size_t>(legs), waypoints.size() - 1);
  const Place from = leg == 0 ? Place{} : waypoints[leg - 1];
  return from + (waypoints[leg] - from) * (legs - static_cast<double>(leg));
}

// Over one step, or over as long as the path needs to get further than its noise.
Place pace_at(std::span<const Place> waypoints, double apart_s, double time_s, double step_s,
              double rough_m) {
  const double end_s = apart_s * static_cast<double>(waypoints.size());
  const auto over = [&](double span_s) {
    const double from_s = std::max(0.0, std::min(time_s, end_s - span_s));
    return (place_at(waypoints, (from_s + span_s) / apart_s) -
            place_at(waypoints, from_s / apart_s)) /
           span_s;
  };
  const double longest_s = std::min(kAheadS, end_s);
  const double mean_m_s = std::abs(over(longest_s));
  if (waypoints.size() < kLeastToSmooth || mean_m_s * step_s >= rough_m) return over(step_s);
  return over(mean_m_s * longest_s > rough_m ? rough_m / mean_m_s : longest_s);
}

// Its last pace is taken over as many legs as it takes to tell a stop from noise.
bool stops_within(std::span<const Place> waypoints, double apart_s, double rough_m, double metres) {
  if (std::abs(waypoints.back()) >= metres) return false;
  double longest_m = 0;
  for (Place last; const Place next : waypoints) {
    longest_m = std::max(longest_m, std::abs(next - std::exchange(last, next)));
  }
  const double stopping_m = std::max(longest_m / 4, kStoppingMS * apart_s);
  const auto all = static_cast<double>(waypoints.size());
  const double noise_m = noise_of(waypoints, rough_m);
  if (waypoints.size() < kLeastToSmooth) {
    // It has no legs to spare. In doubt, a robot does not set off round a circle.
    const double doubt_m = waypoints.back().real() < kStillM ? noise_m : 0;
    return std::abs(waypoints.back() - place_at(waypoints, all - 1)) < stopping_m + doubt_m;
  }
  const double legs = std::min(std::max(std::floor(noise_m / stopping_m), 1.0), all);
  return std::abs(waypoints.back() - place_at(waypoints, all - legs)) < legs * stopping_m;
}

// How long the path waits at its start. Until then it has gone no further than its noise, and far
// less than a steady start toward what follows. Means over the later half of that time say so.
double wait_s(std::span<const Place> waypoints, double apart_s, double rough_m) {
  const double noise_m = std::max(std::min(kStillM, kNoiseInRoughness * rough_m),
                                  waypoints.size() < kLeastToSmooth ? 0 : rough_m / 2);
  const auto all = static_cast<int>(waypoints.size());
  for (int legs = all; legs == all || legs * apart_s > kShortestWaitS - kRounding; --legs) {
    const double to_legs = std::min<double>(legs + kAheadS / apart_s, all);
    const Place follows = place_at(waypoints, to_legs);
    Place sum;
    double steady_m = 0;
    int terms = 0;
    for (int leg = legs; leg > legs / 2; --leg, ++terms) {
      sum += waypoints[leg - 1];
      steady_m += leg * leg;
    }
    if (std::abs(sum) >= terms * noise_m) continue;
    steady_m *= std::abs(follows) / (to_legs * to_legs);
    if ((sum * std::polar(1.0, -std::arg(follows))).real() < steady_m / 4) return legs * apart_s;
  }
  return 0;
}

// Short chords, whose turns add up past a whole circle. Zero if noise could have made any of them.
Steering winding_of(std::span<const Place> waypoints, double apart_s, double rough_m,
                    double over_s) {
  constexpr int kChords = 8;
  const double chord_s = over_s / kChords;
  const double least_m = std::clamp(rough_m, kStillM, kMostNoiseM);
  Steering mean;
  Place last;
  for (int i = 0; i < kChords; ++i) {
    const Place chord = place_at(waypoints, (i + 1) * chord_s / apart_s) -
                        place_at(waypoints, i * chord_s / apart_s);
    if (std::abs(chord) < least_m) return {};
    mean.linear_m_s += std::abs(chord) / over_s;
    if (i > 0) mean.angular_rad_s += std::arg(chord * std::conj(last)) / (over_s - chord_s);
    last = chord;
  }
  return mean;
}

}  // namespace

// Pure pursuit, by a robot that is played forward from the capture.
std::vector<Steering> pursue(std::span<const Place> waypoints, double apart_s, int steps,
                             double step_s, Turning turning, double age_s, double behind_s) {
  const auto at = [&](double time_s) { return place_at(waypoints, time_s / apart_s); };
  const double end_s = apart_s * static_cast<double>(waypoints.size());
  // Near its end, too little of a path is left to go by. There it stays if it has also slowed.
  const auto stays = [&](double time_s) {
    const double to_s = std::min(time_s + kAheadS, end_s);
    const double from_s = std::max(to_s - kAheadS, 0.0);
    const double moves_m = std::abs(at(to_s) - at(from_s));
    const double at_that_pace_m = moves_m * (to_s - time_s) / (to_s - from_s);
    return moves_m < kStillM ||
           std::abs(at(to_s) - at(time_s)) < std::min(kStillM, at_that_pace_m / 2);
  };
  const double rough_m = roughness_m(waypoints);
  const double waits_s = wait_s(waypoints, apart_s, rough_m);
  const auto waits = [&](double time_s) { return std::min(time_s, end_s) < waits_s + kRounding; };
  const double passed_s = std::min(age_s + kSettleS, kMayPassS);
  const bool steered = turning.min_radius_m > 0;
  // A steered base has to, at the path's pace. But a whole circle is no way to follow a short path.
  const bool drives_round =
      steered && !stops_within(waypoints, apart_s, rough_m, turning.min_radius_m);
  std::vector<Steering> plan(steps);
  Place robot;
  double heading = 0;
  for (int i = 0; i < steps; ++i) {
    const double time_s = i * step_s;
    if (stays(std::max(0.0, time_s - behind_s)) || waits(time_s + step_s)) continue;
    const Place to_own_axes = std::polar(1.0, -heading);
    const Place pace = pace_at(waypoints, apart_s, time_s, step_s, rough_m) * to_own_axes;
    const Place aim = (at(time_s + kAheadS) - robot) * to_own_axes;
    const double side =
        std::sin(std::clamp(std::arg(aim), -std::numbers::pi / 2, std::numbers::pi / 2));
    const double reach_m = std::max({std::abs(aim), std::abs(pace) * kAheadS, kLeastAimM});
    const double v = drives_round ? std::abs(pace) : std::max(pace.real(), 0.0);
    const double wanted_rad_s = 2 * std::abs(pace) * side / reach_m;
    const double w =
        steered ? std::clamp(wanted_rad_s, -v / turning.min_radius_m, v / turning.min_radius_m)
                : wanted_rad_s;
    const double turn = w * std::clamp(time_s + step_s - passed_s, 0.0, step_s);
    robot += std::polar(v * step_s, heading + turn / 2);
    heading += turn;
    plan[i] = {v, w};
  }
  return plan;
}

Steering bend_of(std::span<const Place> waypoints, double apart_s, Turning turning) {
  const double half_s = std::min(kAheadS, apart_s * static_cast<double>(waypoints.size()) / 2);
  const double rough_m = roughness_m(waypoints);
  // Two chords show the least noise, but cannot show over half a turn between them.
  const Steering winding = winding_of(waypoints, apart_s, rough_m, 2 * half_s);
  if (std::abs(winding.angular_rad_s) * half_s > 0.9 * std::numbers::pi) return winding;
  const Place first = place_at(waypoints, half_s / apart_s);
  const Place second = place_at(waypoints, 2 * half_s / apart_s) - first;
  const double turn = std::arg(second * std::conj(first));
  const double aside_m = std::abs(turn) * std::min(std::abs(first), std::abs(second));
  // A short path says little of its noise, so that excuses only one which also ends straight ahead.
  const bool may_be_noise =
      waypoints.size() >= kLeastToSmooth || std::abs(waypoints.back().imag()) < rough_m;
  if (aside_m < std::max(kStillM / 2, may_be_noise ? noise_of(waypoints, rough_m) : 0) ||
      first.real() < 0 || stops_within(waypoints, apart_s, rough_m, turning.min_radius_m)) {
    return {};
  }
  return {(std::abs(first) + std::abs(second)) / (2 * half_s), turn / half_s};
}

std::optional<double> beyond_lock(std::span<const Place> waypoints, double apart_s, Turning turning,
                                  bool even_if_it_stops) {
  if (turning.min_radius_m == 0) return std::nullopt;
  const double rough_m = roughness_m(waypoints);
  // Far enough for its bearing to stand out from the noise.
  constexpr double kAimInRoughness = 4;
  const auto all = static_cast<double>(waypoints.size());
  double legs = std::min(kAheadS / apart_s, all);
  while (legs < all && std::abs(place_at(waypoints, legs)) < kAimInRoughness * rough_m)
    legs = std::min(legs + 1, all);
  const Place aim = place_at(waypoints, legs);
  if (std::abs(aim) < kStillM ||
      (!even_if_it_stops && stops_within(waypoints, apart_s, rough_m, turning.min_radius_m)))
    return std::nullopt;
  const double lock_rad = std::asin(std::min(1.0, std::abs(aim) / (2 * turning.min_radius_m)));
  const double noise_rad = noise_of(waypoints, rough_m) / 16 / std::abs(aim);
  const double bearing = std::arg(aim);
  return std::copysign(std::max(0.0, std::abs(bearing) - lock_rad - noise_rad), bearing);
}

bool noise_hides_pace(std::span<const Place> waypoints) {
  const double rough_m = roughness_m(waypoints);
  const double end_m = std::abs(waypoints.back());
  return waypoints.size() >= kLeastToSmooth && rough_m >= kMostNoiseM && end_m >= rough_m / 2 &&
         end_m <= noise_of(waypoints, rough_m);
}

bool stops_out_of_reach(std::span<const Place> waypoints, double apart_s, Turning turning) {
  return stops_within(waypoints, apart_s, roughness_m(waypoints), turning.min_radius_m) &&
         waypoints.back().real() < kStillM && std::abs(waypoints.back()) > kLeastAimM;
}

double spread(std::span<const Place> waypoints, double apart_s, double age_s, double robot_m_s) {
  const Place end = waypoints.back();
  std::size_t legs = waypoints.size();
  while (legs > 1 && std::abs(waypoints[legs - 2] - end) < kStillM / 2) --legs;
  const double rests_s = apart_s * static_cast<double>(legs);
  // A last stretch that pursue() takes for "stay" moves nothing either.
  const Place at_onset =
      place_at(waypoints, std::min(rests_s, std::max(0.0, age_s) + kSettleS) / apart_s);
  const bool is_over = std::abs(end - at_onset) < kStillM;
  // A path's pace leaves no time for turning toward it first.
  const bool needs_turn = end.real() < std::abs(end.imag());
  if (legs == waypoints.size() || std::abs(end) < kStillM || !(is_over || needs_turn)) return 1;
  // By then the robot would be at its end, at its own pace.
  const double times = std::min(kSpreadOverS, std::abs(end) / robot_m_s) / rests_s;
  return times > 1 + kRounding ? times : 1;
}

}  // namespace leash::relay
