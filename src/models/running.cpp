#include "models/running.h"

#include <algorithm>
#include <array>
#include <complex>

#include "base/time.h"
#include "guard/limits.h"

namespace leash::models {
namespace {

constexpr std::size_t kLimits = 7;

// Plays a plan forward from the capture.
class Playback {
 public:
  explicit Playback(const wire::Running& running)
      : running_(running), step_(running.step_us()), at_(running.passed_us()) {}

  [[nodiscard]] bool over() const { return at_ >= running_.linear_um_s_size() * step_; }
  [[nodiscard]] std::complex<double> place() const { return place_; }

  // Gives the mean speed and turn rate of as much of that time as the plan covers.
  std::array<double, 2> advance(Duration time) {
    const Duration from = at_;
    double metres = 0;
    const double heading = heading_;
    for (const Duration until = at_ + time; at_ < until && !over();) {
      const auto nth = static_cast<int>(at_ / step_);
      const Duration part = std::min(until, (nth + 1) * step_) - at_;
      const double part_m = running_.linear_um_s(nth) / 1e6 * to_seconds(part);
      const double turn = running_.angular_urad_s(nth) / 1e6 * to_seconds(part);
      place_ += part_m * std::polar(1.0, heading_ + turn / 2);
      heading_ += turn;
      metres += part_m;
      at_ += part;
    }
    const double covered_s = to_seconds(at_ - from);
    return {metres / covered_s, (heading_ - heading) / covered_s};
  }

 private:
  const wire::Running& running_;
  Duration step_;
  Duration at_;  // Since the first step began.
  std::complex<double> place_;
  double heading_ = 0;
};

}  // namespace

Result<Tensors> running_inputs(const Config& config, const wire::Observation& observation) {
  const RunningInputs& wanted = config.running;
  if (!wanted.any()) return Tensors{};
  const wire::Running& running = observation.running();
  if (std::cmp_less(running.limits_size(), kLimits) ||
      running.linear_um_s_size() != running.angular_urad_s_size()) {
    return fail(
        "the frame lacks what model.committed, delay and limits need: robots send that only while "
        "a "
        "server asks, and 0.4.0's robots and relays never do");
  }
  const Output& output = config.output;
  Playback playback(running);
  std::vector<float> values;
  double count = 0;
  for (std::size_t step = 0; step < wanted.steps; ++step) {
    count += playback.over() ? 0 : 1;
    const auto [v, w] = playback.over() ? std::array{0.0, 0.0} : playback.advance(output.step);
    const bool is_path = output.kind == wire::ModelOutput::WAYPOINTS;
    const std::complex<double> place = playback.place() / double{output.linear_scale};
    const double turn = output.angular_scale == 0 ? 0 : w / output.angular_scale;
    values.push_back(static_cast<float>(is_path ? place.real() : v / output.linear_scale));
    values.push_back(static_cast<float>(is_path ? place.imag() : turn));
  }
  Tensors inputs{float_tensor(wanted.committed_name, {wanted.steps, 2}, values),
                 number_tensor(wanted.count_name, Type::kInt64, {&count, 1}),
                 float_tensor(wanted.delay_name, {1},
                              std::array{static_cast<float>(running.delay_us() / 1e3)}),
                 float_tensor(wanted.limits_name, {kLimits}, {running.limits().data(), kLimits})};
  std::erase_if(inputs, [](const Tensor& input) { return input.name.empty(); });
  return inputs;
}

wire::Running sample_running() {
  const guard::Limits limits;
  wire::Running running;
  for (const auto rate : {&guard::AxisLimits::max_per_s, &guard::AxisLimits::accel_per_s2,
                          &guard::AxisLimits::brake_per_s2}) {
    running.add_limits(static_cast<float>(limits.linear.*rate / 1e6));
    running.add_limits(static_cast<float>(limits.angular.*rate / 1e6));
  }
  running.add_limits(0);
  return running;
}

}  // namespace leash::models
