#include "models/output.h"

#include <algorithm>
#include <cmath>

#include "base/try.h"
#include "guard/limits.h"
#include "models/identity.h"
#include "wire/done.h"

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
  // An empty list of steps shows no columns.
  if (shape == Shape{0} || shape == Shape{1, 0}) return {};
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

// None if the row has no `done`, and the config names none.
Result<std::optional<double>> read_done(const Output& wanted, const Tensors& outputs,
                                        const auto& own_part) {
  const Result<const Tensor*> all =
      find_tensor(outputs, wanted.done.empty() ? "done" : wanted.done);
  const auto is_of_done = [](const Tensor& tensor) { return is_under(tensor.name, "done"); };
  if (wanted.done.empty() && (wanted.ignore_done || std::ranges::none_of(outputs, is_of_done))) {
    return std::nullopt;
  }
  const Tensor own = TRY(all.and_then(own_part));
  if (wanted.done.empty() && own.is_absent) return std::nullopt;
  const double done = TRY(single_number(own));
  if (std::isnan(done)) return fail("{} is NaN", quote_name(own.name));
  return done;
}

}  // namespace

Result<wire::ModelOutput> read_output(const Config& config, const Reply& reply, std::size_t row,
                                      std::size_t rows) {
  if (!reply.outputs) return tl::unexpected(reply.outputs.error());
  const Output& wanted = config.output;
  // A reply to one row may leave out the first dimension.
  const auto own_part = [&](const Tensor* tensor) -> Result<Tensor> {
    return rows == 1 && tensor->uneven_rows.empty() ? *tensor : row_of(*tensor, row, rows);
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
  const auto add = [&](const std::string& name, double value) {
    wire::NamedValue& named = *output.add_named();
    named.set_name(name);
    named.set_value(value);
  };
  const Result<std::optional<double>> done = read_done(wanted, *reply.outputs, own_part);
  if (done && *done) add("done", **done);
  if (values->empty()) {
    // A model that gave up has nothing else to say. One that has arrived needs no steps.
    if (!wire::says_done(output.named())) {
      output.clear_named();
      return output;
    }
    output.mutable_values()->Resize(2 * guard::kMaxPlanSteps, 0);
  }
  // The plan could take the robot through its goal.
  if (!done) {
    return fail("in the reply {}: {}", done.error().message,
                wanted.done.empty() ? "mend the model, or if that output should end no task, set "
                                      "model.output.ignore_done = true"
                                    : "mend model.output.done");
  }
  for (const std::string& name : wanted.named) {
    const Result<double> value =
        find_tensor(*reply.outputs, name).and_then(own_part).and_then(single_number);
    if (!value) return fail("in the reply {}: mend model.output.named", value.error().message);
    add(name, *value);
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
