#include "relay/timing/predictor.h"

#include <algorithm>
#include <cmath>

namespace leash::relay {
namespace {

// They take about a thirtieth of a core.
constexpr double kCruisesEachTurn = 40;
constexpr Duration kCruisesLast = 300ms;

std::int64_t steps(double value, double step) { return std::llround(value / step); }

}  // namespace

const Cruises& Predictor::predict(Instant now, const RobotTiming& robot, const Service& service,
                                  bool denser_too) {
  if (known_since_ < now - kCruisesLast) {
    known_.clear();
    known_since_ = now;
  }
  const Window window = robot.window(robot.next_capture_s(0), service.plan_s);
  const double delay_s = robot.uplink_s() + service.queued_s + robot.delivery_s();
  const Kind kind{steps(delay_s, 0.003),
                  steps(service.latency.typical_s, 0.002),
                  steps(window.ends_s - window.captured_s, kTickS / 3),
                  steps(window.ends_s - window.last_start_s, kTickS),
                  steps(std::min(service.plan_s, robot.expiry_s()), 0.002),
                  steps(robot.frame_period_s(), 0.001),
                  steps(std::log(robot.ramps().accel), 0.02),
                  steps(std::log(robot.ramps().brake), 0.02),
                  steps(std::log(robot.top_speed_m_s()), 0.02),
                  service.smooth ? 1 : 0,
                  denser_too ? 1 : 0};
  const auto [entry, is_new] = known_.try_emplace({service.latency.shape, kind});
  if (is_new) {
    int tried = 0;
    entry->second = cruises(robot, service, denser_too, &tried);
    budget_ = std::max(budget_ - tried, -2 * kMostSaved);
    worked_out_ += tried;
  }
  return entry->second;
}

void Predictor::refill(double share) {
  budget_ = std::min(kMostSaved, budget_ + share * kCruisesEachTurn);
}

}  // namespace leash::relay
