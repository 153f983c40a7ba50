#include "models/output.h"

#include <algorithm>

#include "guard/limits.h"
#include "models/identity.h"

namespace leash::models {
namespace {

constexpr std::size_t kMaxRows = 4096;

// The two chosen columns, row by row.
Result<std::vector<float>> chosen_values(const Output& output, const Tensor& tensor) {
  if (tensor.holds_strings()) {
    return fail(
        "{} is no array of float16, float32 or float64: have the model convert it, also from "
        "bfloat16",
        quote_name(tensor.name));
  }
  const Shape& shape = tensor.shape;
  if (shape.size() < 2 ||
      std::any_of(shape.begin(), shape.end() - 2, [](std::size_t size) { return size != 1; })) {
    return fail("{} must be [steps, columns] for each frame", describe(tensor));
  }
  const std::size_t rows = shape[shape.size() - 2];
  const std::size_t width = shape.back();
  if (rows > kMaxRows) return fail("{} has more than {} steps", describe(tensor), kMaxRows);
  if (!output.columns && width > 2) {
    return fail(
        "{} has {} columns, and the config does not say which two are {}: name "
        "them in model.output.columns, counted from 0",
        describe(tensor), width,
        output.kind == wire::ModelOutput::VELOCITIES ? "the forward speed and the turn rate"
                                                     : "x and y");
  }
  const auto columns = output.columns.value_or(std::array<std::size_t, 2>{0, 1});
  if (const std::size_t last = std::ranges::max(columns); last >= width) {
    return fail("{} has no column {}: mend model.output.columns", describe(tensor), last);
  }
  return floats_of(tensor).map([&](const std::vector<float>& all) {
    std::vector<float> chosen;
    for (std::size_t row = 0; row < rows; ++row) {
      for (const std::size_t column : columns) chosen.push_back(all[row * width + column]);
    }
    return chosen;
  });
}

Result<double> single_number(const Tensor& tensor) {
  const Result<std::vector<double>> numbers = numbers_of(tensor);
  if (!numbers) return tl::unexpected(numbers.error());
  if (numbers->size() != 1) return fail("{} must hold one number for each frame", describe(tensor));
  return numbers->front();
}

}  // namespace

Result<wire::ModelOutput> read_output(const Config& config, const Reply& reply, std::size_t row,
                                      std::size_t rows) {
  if (!reply.outputs) return tl::unexpected(reply.outputs.error());
  const Output& wanted = config.output;
  // A reply to one row may leave out the first dimension.
  const auto own_part = [&](const Tensor* tensor) -> Result<Tensor> {
    return rows == 1 ? *tensor : row_of(*tensor, row, rows);
  };
  const Result<const Tensor*> tensor = find_tensor(*reply.outputs, wanted.name);
  if (!tensor) {
    return fail(
        "in the reply {}: mend model.output.name, or have the model return an array of floats (for "
        "openpi, a numpy array in a dict)",
        tensor.error().message);
  }
  const Result<std::vector<float>> values =
      own_part(*tensor).and_then([&](const Tensor& own) { return chosen_values(wanted, own); });
  if (!values) return tl::unexpected(values.error());
  const Result<wire::ModelVersion> version = identify(config, reply);
  if (!version) return tl::unexpected(version.error());

  wire::ModelOutput output;
  output.set_kind(wanted.kind);
  output.set_step_us(static_cast<std::uint32_t>(wanted.step.count()));
  output.set_linear_scale(wanted.linear_scale);
  output.set_angular_scale(wanted.angular_scale);
  if (wanted.tolerance != wire::kUsualTolerance) output.set_tolerance(wanted.tolerance);
  output.mutable_values()->Add(values->begin(), values->end());
  *output.mutable_version() = *version;
  const auto add = [&](const std::string& name, const std::string& source) {
    return find_tensor(*reply.outputs, source)
        .and_then(own_part)
        .and_then(single_number)
        .map([&](double value) {
          wire::NamedValue& named = *output.add_named();
          named.set_name(name);
          named.set_value(value);
        });
  };
  const Result<> done = add("done", wanted.done.empty() ? "done" : wanted.done);
  if (values->empty()) {
    // A model that gave up has nothing else to say. One that has arrived needs no steps.
    if (!done || !(output.named(0).value() >= 0.5)) {
      output.clear_named();
      return output;
    }
    output.mutable_values()->Resize(2 * guard::kMaxPlanSteps, 0);
  }
  if (!done && !wanted.done.empty()) {
    return fail("in the reply {}: mend model.output.done", done.error().message);
  }
  for (const std::string& name : wanted.named) {
    if (const Result<> added = add(name, name); !added) {
      return fail("in the reply {}: mend model.output.named", added.error().message);
    }
  }
  return output;
}

Result<> could_drive(const Config& config, const wire::ModelOutput& output) {
  const std::string& name = config.output.name;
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

}  // namespace leash::models
