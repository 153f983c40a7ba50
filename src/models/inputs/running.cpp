#include "models/inputs/running.h"

#include <algorithm>
#include <array>
#include <complex>

#include "base/time.h"
#include "guard/limits.h"
#include "wire/playback.h"

namespace leash::models {
namespace {

constexpr std::size_t kLimits = 7;

}  // namespace

Result<Tensors> running_inputs(const Config& config, const wire::Observation& observation) {
  const RunningInputs& wanted = config.running;
  if (!wanted.any()) return Tensors{};
  const wire::Running& running = observation.running();
  if (std::cmp_less(running.limits_size(), kLimits) ||
      running.linear_um_s_size() != running.angular_urad_s_size()) {
    return fail(
        "the frame lacks what model.committed, delay and limits need: robots send that only while "
        "a server asks");
  }
  const Output& output = config.output;
  wire::Playback playback(running);
  std::vector<float> values;
  double count = 0;
  for (std::size_t step = 0; step < wanted.steps; ++step) {
    count += playback.over() ? 0 : 1;
    const auto [v, w] = playback.advance(output.step);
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

void vary(wire::Running& running, Random& random) {
  constexpr int kSteps = 10;
  running.set_step_us(100'000);
  running.set_passed_us(static_cast<std::uint32_t>(random.uniform(0, 500'000)));
  running.set_delay_us(static_cast<std::uint32_t>(random.uniform(50'000, 450'000)));
  for (auto* axis : {running.mutable_linear_um_s(), running.mutable_angular_urad_s()}) {
    axis->Resize(kSteps, static_cast<std::int32_t>(random.uniform(0, 500'000)));
  }
  for (float& limit : *running.mutable_limits())
    limit *= static_cast<float>(random.uniform(0.5, 1));
}

}  // namespace leash::models
