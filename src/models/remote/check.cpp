#include <algorithm>
#include <chrono>
#include <cmath>

#include "base/time.h"
#include "guard/limits.h"
#include "models/client.h"
#include "models/inputs.h"
#include "models/models.h"
#include "models/output.h"

namespace leash::models {
namespace {

std::string list(std::string_view label, const Tensors& tensors) {
  std::string lines;
  for (const Tensor& tensor : tensors) lines += fmt::format("{:9}{}\n", label, describe(tensor));
  return lines;
}

std::string summarise(const wire::ModelOutput& output) {
  const bool is_velocities = output.kind() == wire::ModelOutput::VELOCITIES;
  const float linear = output.values(0) * output.linear_scale();
  const float second =
      output.values(1) * (is_velocities ? output.angular_scale() : output.linear_scale());
  return fmt::format("plan     {} steps of {:g} ms; the first is {}\nversion  {:?}, {}\n",
                     output.values_size() / 2, output.step_us() / 1000.0,
                     is_velocities
                         ? fmt::format("{:.3g} m/s and {:.3g} rad/s", linear, second)
                         : fmt::format("{:.3g} m forward and {:.3g} m left", linear, second),
                     output.version().name(),
                     output.version().reported() ? "reported by the model" : "from the config");
}

// What relays drop whatever the robot's limits.
Result<> could_drive(const std::string& name, const wire::ModelOutput& output) {
  const int steps = output.values_size() / 2;
  if (steps == 0) return fail("{:?} has no steps", name);
  if (steps > guard::kMaxPlanSteps) {
    return fail(
        "{:?} has {} steps, and relays drop a plan of over {}: have the model return only the "
        "first",
        name, steps, guard::kMaxPlanSteps);
  }
  if (!std::ranges::all_of(output.values(), [](float value) { return std::isfinite(value); })) {
    return fail("{:?} holds NaN or infinity, and relays drop such a plan", name);
  }
  return {};
}

// Often its steps lie along the other axis.
std::string note_if_brief(const wire::ModelOutput& output) {
  const Duration length = output.values_size() / 2 * Duration(output.step_us());
  if (length >= guard::kMaxAcceptWithin) return "";
  return fmt::format(
      "note     the plan ends {:g} ms after the capture, and cannot drive if it comes later; check "
      "its shape and model.output.step_ms\n",
      to_seconds(length) * 1000);
}

Result<std::string> call_once(const Config& config, Client& client, const Tensors& inputs) {
  if (Result<> fits = client.compare_with_declared(inputs); !fits)
    return tl::unexpected(fits.error());
  const Instant start = io::system_clock().now();
  const Result<Reply> reply = client.infer(inputs, config.warm_up_timeout);
  const Duration took = io::system_clock().now() - start;
  const Result<wire::ModelOutput> output =
      reply.and_then([&](const Reply& whole) { return read_output(config, whole); });
  if (!output) return tl::unexpected(output.error());
  if (Result<> usable = could_drive(config.output.name, *output); !usable)
    return tl::unexpected(usable.error());
  return fmt::format("{}{}{}time     {:.0f} ms\n{}", list("input", inputs),
                     list("output", *reply->outputs), summarise(*output), to_seconds(took) * 1000,
                     note_if_brief(*output));
}

}  // namespace

Result<std::string> check(const Config& config) {
  const Result<Tensors> inputs = warm_up_inputs(config);
  if (!inputs) return tl::unexpected(inputs.error());
  return open_client(config, {}).and_then([&](const auto& client) {
    return call_once(config, *client, *inputs).map_error([&](const Error& error) {
      return Error{fmt::format("{}\n{}", error.message, list("input", *inputs))};
    });
  });
}

}  // namespace leash::models
