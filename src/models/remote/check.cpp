#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "guard/limits.h"
#include "models/caller.h"
#include "models/inputs.h"
#include "models/models.h"
#include "server/batch_proof.h"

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
                     output.version().reported() ? "reported by the model" : "named in the config");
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

std::string list_named(const wire::ModelOutput& output) {
  std::string lines;
  for (const wire::NamedValue& named : output.named()) {
    lines += fmt::format("named    {:?} = {:g}\n", named.name(), named.value());
  }
  return lines;
}

std::string tell_echoes(const Config& config, const Caller& caller) {
  std::vector<std::string> names;
  if (config.url.protocol == Protocol::kKserve) names.emplace_back("the request's id");
  for (const std::string& name : caller.echoes()) names.push_back(quote_name(name));
  if (names.empty()) return "echo     none, so only its connection ties a reply to its request\n";
  return fmt::format("echo     {}\n", fmt::join(names, ", "));
}

// As a server proves each size, but with made-up frames.
Result<std::string> check_batch(const Config& config, Caller& caller) {
  constexpr std::size_t kSamples = 20;
  const auto most = static_cast<int>(config.max_batch);
  if (most == 1) return "";
  server::BatchProof proof(most);
  // A random model may need a few tries to show how random it is.
  for (std::size_t sample = 0, tries = 4; proof.rows() < most;) {
    std::vector<wire::Observation> frames;
    for (const server::ModelRow& row : proof.next_trial(proof.rows() + 1)) {
      frames.push_back(row.observation);
    }
    if (frames.size() != 1 && sample < kSamples) {
      const wire::Observation frame = sample_observation(config, ++sample);
      const Result<server::ModelOutputs> alone = caller.answer({&frame, 1}, std::nullopt);
      if (!alone) return tl::unexpected(alone.error());
      std::ignore = proof.admit(std::array{server::ModelRow{.observation = frame}}, *alone);
      continue;
    }
    if (frames.empty()) return "batch    untested, since the model fails made-up frames\n";
    const Result<server::ModelOutputs> together = caller.answer(frames, std::nullopt);
    if (!together) return tl::unexpected(together.error());
    if (const Result<bool> proved = proof.judge(*together); !proved && --tries == 0) {
      return fail("in a batch, {}: mend the model, or set model.max_batch = {}",
                  proved.error().message, proof.rows());
    }
  }
  if (proof.shows_order()) {
    return fmt::format("batch    each row got its own answer, in calls of 2 to {}\n", most);
  }
  return fmt::format(
      "batch    each row got an answer, in calls of 2 to {}. {}\n", most,
      caller.echoes().empty()
          ? "The answers are too alike or too random to show their order, which a server tests "
            "again with real frames; an echo would prove it"
          : "The echo shows their order");
}

bool takes_only_json(Config config, const Tensors& inputs) {
  if (config.url.protocol != Protocol::kKserve || config.json_tensors || config.sends_jpegs())
    return false;
  config.json_tensors = true;
  const Result<Reply> reply = make_client(config, {})->infer(inputs, config.warm_up_timeout, {});
  return reply && reply->outputs;
}

Result<std::string> call(const Config& config, Caller& caller, const Tensors& inputs) {
  const Instant start = io::system_clock().now();
  const Result<Caller::WarmUp> warm = caller.warm_up();
  const Duration took = io::system_clock().now() - start;
  if (!warm && !caller.was_answered() && takes_only_json(config, inputs)) {
    return fail(R"({}
It answers the same call in JSON: set model.tensors = "json")",
                warm.error().message);
  }
  if (!warm) return tl::unexpected(warm.error());
  return could_drive(config.output.name, warm->output)
      .and_then([&] { return check_batch(config, caller); })
      .map([&](const std::string& batch) {
        return fmt::format("{}{}{}{}{}{}time     {:.0f} ms\n{}", list("input", inputs),
                           list("output", warm->outputs), summarise(warm->output),
                           list_named(warm->output), tell_echoes(config, caller), batch,
                           to_seconds(took) * 1000, note_if_brief(warm->output));
      });
}

}  // namespace

Result<std::string> check(const Config& config) {
  const std::unique_ptr<Client> client = make_client(config, {});
  Caller caller(config, *client);
  const Result<Tensors> inputs = caller.sample(config.echo.required && !config.echo.name.empty());
  if (!inputs) return tl::unexpected(inputs.error());
  return client->probe().and_then([&] {
    return client->compare_with_declared(*inputs)
        .and_then([&] { return call(config, caller, *inputs); })
        .map_error([&](const Error& error) {
          return Error{error.message + "\n" + list("input", *inputs)};
        });
  });
}

}  // namespace leash::models
