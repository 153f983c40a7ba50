#include "models/output.h"

#include <algorithm>

#include "wire/network.h"

namespace leash::models {
namespace {

constexpr std::size_t kMaxRows = 4096;

Result<wire::ModelVersion> version_of(const Config& config, const Reply& reply) {
  wire::ModelVersion version;
  version.set_reported(!reply.version.empty());
  version.set_name(version.reported() ? reply.version : config.version);
  if (version.name().empty()) {
    return fail(
        "the model reports no version, and each plan is logged with one: set model.version");
  }
  if (version.name().size() > wire::kMaxNameBytes) {
    return fail("the model's version is longer than {} bytes", wire::kMaxNameBytes);
  }
  return version;
}

// The two chosen columns, row by row.
Result<std::vector<float>> chosen_values(const Output& output, const Tensor& tensor) {
  const Shape& shape = tensor.shape;
  if (shape.size() < 2 ||
      std::any_of(shape.begin(), shape.end() - 2, [](std::size_t size) { return size != 1; })) {
    return fail("{} must be [steps, columns] or [1, steps, columns]", describe(tensor));
  }
  const std::size_t rows = shape[shape.size() - 2];
  const std::size_t width = shape.back();
  if (rows > kMaxRows) return fail("{} has more than {} steps", describe(tensor), kMaxRows);
  if (const std::size_t last = std::ranges::max(output.columns); last >= width) {
    return fail("{} has no column {}: mend model.output.columns", describe(tensor), last);
  }
  return floats_of(tensor).map([&](const std::vector<float>& all) {
    std::vector<float> chosen;
    for (std::size_t row = 0; row < rows; ++row) {
      for (const std::size_t column : output.columns) chosen.push_back(all[row * width + column]);
    }
    return chosen;
  });
}

}  // namespace

Result<wire::ModelOutput> read_output(const Config& config, const Reply& reply) {
  if (!reply.outputs) return tl::unexpected(reply.outputs.error());
  const Result<const Tensor*> tensor = find_tensor(*reply.outputs, config.output.name);
  if (!tensor) {
    return fail(
        "in the reply {}: mend model.output.name, or have the model return an array of floats (for "
        "openpi, a numpy array in a dict)",
        tensor.error().message);
  }
  const Result<std::vector<float>> values = chosen_values(config.output, **tensor);
  if (!values) return tl::unexpected(values.error());
  const Result<wire::ModelVersion> version = version_of(config, reply);
  if (!version) return tl::unexpected(version.error());

  wire::ModelOutput output;
  output.set_kind(config.output.kind);
  output.set_step_us(static_cast<std::uint32_t>(config.output.step.count()));
  output.set_linear_scale(config.output.linear_scale);
  output.set_angular_scale(config.output.angular_scale);
  output.mutable_values()->Add(values->begin(), values->end());
  *output.mutable_version() = *version;
  return output;
}

}  // namespace leash::models
