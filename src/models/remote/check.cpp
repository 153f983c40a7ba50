#include <fmt/ranges.h>

#include <algorithm>

#include "base/time.h"
#include "base/try.h"
#include "models/caller.h"
#include "models/inputs/inputs.h"
#include "models/models.h"
#include "models/output.h"
#include "models/remote/curve.h"
#include "server/proof/batch_proof.h"
#include "server/proof/lag_trial.h"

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

std::string list_named(const wire::ModelOutput& output) {
  std::string lines;
  for (const wire::NamedValue& named : output.named()) {
    lines += fmt::format("named    {:?} = {:g}\n", named.name(), named.value());
  }
  return lines;
}

std::string tell_echoes(const Config& config, const Caller& caller) {
  std::vector<std::string> names;
  if (config.url.has_ids()) names.emplace_back("the request's id");
  for (const std::string& name : caller.echoes()) names.push_back(quote_name(name));
  if (names.empty()) names.emplace_back("none");
  return fmt::format(
      "echo     {}{}\n", fmt::join(names, ", "),
      caller.has_ids() ? "" : "; with no id, each call gets a connection of its own");
}

std::string tell_load(const wire::ModelVersion& version) {
  std::string lines = version.load().empty() ? "" : fmt::format("load     {:?}\n", version.load());
  if (version.excused() == 0) return lines;
  return lines + fmt::format("excused  by model.cannot_name, its replies name no {}\n",
                             fmt::join(Unnamed{version.excused()}.words(), " or "));
}

// Only answers that follow the instruction show whose instruction a row gets.
std::vector<wire::Observation> frames_of_other_tasks(const Config& config) {
  std::vector<wire::Observation> frames;
  if (config.instruction.name.empty()) return frames;
  for (const char* instruction : {"turn left", "turn right", "stop"}) {
    frames.push_back(sample_observation(config, frames.size() + 1));
    frames.back().set_instruction(instruction);
  }
  return frames;
}

Result<std::string> check_time(const Config& config, Caller& caller, Duration slowest) {
  const Result<Duration> time = time_calls(config, caller, 1);
  if (!time) {
    return fmt::format("time     not known, since a made-up frame failed: {}\n",
                       time.error().message);
  }
  if (*time < slowest) return fmt::format("time     {:.3g} ms for a frame\n", *time / 1.0ms);
  return fail(
      "the model takes {} ms for a frame, and cannot be used unless it takes under {}: a plan must "
      "start within {} ms of its frame, whatever expire_after_ms is. Use a faster GPU, a smaller "
      "model or picture, or fewer steps of denoising",
      *time / 1ms, slowest / 1ms, server::kLongestBudget / 1ms);
}

// With one instruction, and then with two. A server makes only one of these trials.
Result<std::string> check_lag(const Config& config, Caller& caller, int width) {
  using Verdict = server::LagTrial::Verdict;
  std::array frames{sample_observation(config, 2), sample_observation(config, 5)};
  const auto try_frames = [&]() -> Result<Verdict> {
    server::LagTrial trial(width);
    while (trial.verdict() == Verdict::kOpen) {
      trial.take(TRY(caller.answer({&frames.at(trial.next()), 1}, config.warm_up_timeout)).front());
    }
    if (trial.verdict() == Verdict::kLags) return fail("{}", server::kLagsComplaint);
    return trial.verdict();
  };
  Verdict verdict = TRY(try_frames());
  if (!config.instruction.name.empty()) {
    frames[1].set_instruction(server::kOtherTask);
    const Verdict with_tasks = TRY(try_frames());
    if (verdict == Verdict::kAlike && with_tasks != Verdict::kUnknown) verdict = with_tasks;
  }
  if (verdict == Verdict::kExact) return "order    no answer depended on an earlier call\n";
  if (verdict == Verdict::kRandom) {
    return "order    its answers are random, and were not seen to depend on earlier calls. A seed "
           "makes this test quicker and surer: see model.seed.name\n";
  }
  return "order    it is not known whether answers depend on earlier calls, since no two made-up "
         "frames got different answers. A server tests that on real frames\n";
}

// As a server proves each size, but with made-up frames.
Result<std::string> check_batch(const Config& config, Caller& caller) {
  constexpr std::size_t kSamples = 20;
  const auto most = static_cast<int>(config.max_batch);
  if (most == 1) return "";
  server::BatchProof proof(1, {server::TaskInput::kInstruction});
  for (std::size_t sample = 1; sample <= kSamples; ++sample) {
    const wire::Observation frame = sample_observation(config, sample);
    proof.take_made_up({.observation = frame},
                       TRY(caller.answer({&frame, 1}, config.warm_up_timeout)).front());
  }
  const std::vector tasks = frames_of_other_tasks(config);
  auto next_task = tasks.begin();
  bool shows_order = true;
  std::string complaint;
  // A random model may need a few tries to show how random it is.
  for (int tries = 4; proof.size() < most || proof.is_on_probation();) {
    for (; next_task != tasks.end() && !proof.has_question(); ++next_task) {
      proof.take_single({.observation = *next_task},
                        TRY(caller.answer({&*next_task, 1}, config.warm_up_timeout)).front());
    }
    std::vector<wire::Observation> frames;
    for (const server::ModelRow& row : proof.next_trial(std::min(proof.size() + 1, most))) {
      frames.push_back(row.observation);
    }
    if (frames.empty() && !shows_order) {
      return "batch    untested, since the model fails made-up frames\n";
    }
    const Result<bool> proved =
        frames.empty() ? false : proof.judge(TRY(caller.answer(frames, config.warm_up_timeout)));
    if (!proved) complaint = proved.error().message;
    if (frames.empty() || (!proved && proof.is_stalled())) {
      shows_order = false;
      proof.waive_order();
    } else if (proof.is_refuted() || (!proved && --tries == 0)) {
      return fail(
          "in a batch, {}: mend the model, or set model.max_batch = {}. If it samples, see "
          "model.seed.name",
          complaint, proof.is_suspended() || proof.size() == most ? 1 : proof.size());
    }
  }
  std::string notes;
  if (!complaint.empty()) {
    notes = fmt::format(
        "note     in one batch, {}. {}\n", complaint,
        proof.varies_alone() ? "A frame got different answers alone too" : "Later tries passed");
  }
  const auto is_covered = [&](auto& frame) { return proof.covers({.observation = frame}); };
  if (!tasks.empty() && std::ranges::none_of(tasks, is_covered)) {
    notes +=
        "note     it is not known whether each row gets its own instruction, since no made-up one "
        "changed an answer. A server tests that on real tasks, before those share a batch\n";
  }
  if (most == 2) {
    notes +=
        "note     calls stay single, since each batch needs room for a row whose answer is known; "
        "for batches, set model.max_batch to 3 or more\n";
  }
  if (shows_order) {
    return fmt::format("batch    each row got its own answer, in calls of 2 to {}\n{}", most,
                       notes);
  }
  return fmt::format(
      "batch    each row got an answer, in calls of 2 to {}. The answers are too alike or too "
      "random "
      "to show their order, so a server makes single calls until real frames show it. If the model "
      "samples, have it take a seed: see model.seed.name\n{}",
      most, notes);
}

bool takes_only_json(Config config, const Tensors& inputs) {
  if (config.url.protocol != Protocol::kKserve || config.tensors == Encoding::kJson ||
      config.sends_jpegs())
    return false;
  config.tensors = Encoding::kJson;
  const Result<Reply> reply = make_client(config, {})->infer(inputs, config.warm_up_timeout, {});
  return reply && reply->outputs;
}

Result<std::string> call(const Config& config, Client& client, Caller& caller,
                         const Tensors& inputs, Duration slowest) {
  const Result<Caller::WarmUp> warm = caller.warm_up();
  if (!warm && !caller.was_answered() && takes_only_json(config, inputs)) {
    return fail(R"({}
It answers the same call in JSON: set model.tensors = "json")",
                warm.error().message);
  }
  if (!warm) return tl::unexpected(warm.error());
  TRY(could_drive(config, warm->output));
  std::string told = list("input", inputs) + list("output", warm->outputs) +
                     summarise(warm->output) + list_named(warm->output) +
                     tell_echoes(config, caller) + tell_load(warm->output.version());
  told += TRY(check_time(config, caller, slowest));
  told += TRY(check_lag(config, caller, client.replica().width));
  told += TRY(check_batch(config, caller));
  return told + notes_on(warm->output);
}

}  // namespace

Result<std::string> check(const Config& config, const Preview& wanted, Duration slowest) {
  const std::unique_ptr<Client> client = make_client(config, {});
  Echoes echoes;
  Caller caller(config, *client, echoes);
  const Result<Tensors> inputs = caller.sample(config.echo.required && !config.echo.name.empty());
  if (!inputs) return tl::unexpected(inputs.error());
  TRY(client->probe());
  const Result<std::string> lacking = client->compare_with_declared(*inputs);
  const Result<std::string> told =
      lacking ? call(config, *client, caller, *inputs, slowest) : lacking;
  if (!told) {
    return fail("{}{}\n{}", caller.was_answered() ? "" : lacking.value_or(""), told.error().message,
                list("input", *inputs));
  }
  const std::string shown = TRY(preview(config, wanted, caller));
  const int width = client->replica().width;
  return *told + (width > 0 ? fmt::format("width    it runs {} at once\n", width) : "") +
         (lacking->empty()
              ? ""
              : "note     it answers without these, so they are optional:\n" + *lacking) +
         shown;
}

}  // namespace leash::models
