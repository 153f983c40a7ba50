#include <chrono>

#include "base/time.h"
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

Result<std::string> call_once(const Config& config, Client& client, const Tensors& inputs) {
  const Instant start = io::system_clock().now();
  const Result<Reply> reply = client.compare_with_declared(inputs).and_then(
      [&] { return client.infer(inputs, config.warm_up_timeout); });
  const Duration took = io::system_clock().now() - start;
  const Result<wire::ModelOutput> output =
      reply.and_then([&](const Reply& whole) { return read_output(config, whole); });
  if (!output) return tl::unexpected(output.error());
  if (output->values().empty()) return fail("{:?} has no steps", config.output.name);
  return fmt::format("{}{}{}time     {:.0f} ms\n", list("input", inputs),
                     list("output", *reply->outputs), summarise(*output), to_seconds(took) * 1000);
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
