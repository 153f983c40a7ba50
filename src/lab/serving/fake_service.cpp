#include "lab/serving/fake_service.h"

#include <cmath>
#include <condition_variable>
#include <map>
#include <mutex>

#include "base/time.h"
#include "io/clock.h"
#include "lab/world/accelerator.h"
#include "lab/world/conditions.h"
#include "lab/world/fake_policy.h"
#include "lab/world/motion.h"
#include "models/config.h"
#include "models/identity.h"

namespace leash::lab {
namespace {

using models::Tensors;

struct Frames {
  std::vector<wire::Observation> rows;
  bool is_batch = false;  // Its tensors have a first dimension for the rows.
};

Result<Frames> read_frames(const Tensors& inputs, int most_rows) {
  const auto state = models::find_tensor(inputs, models::StateInput().name);
  if (!state) return tl::unexpected(state.error());
  const Result<std::vector<float>> values = models::floats_of(**state);
  if (!values) return tl::unexpected(values.error());
  const auto instruction = models::find_tensor(inputs, models::InstructionInput().name);
  if (!instruction) return tl::unexpected(instruction.error());

  Frames frames{.is_batch = (*state)->shape.size() > 1};
  const std::size_t rows = frames.is_batch ? (*state)->shape.front() : 1;
  if (rows < 1 || std::cmp_greater(rows, most_rows)) {
    return fail("a call must have from 1 to {} rows", most_rows);
  }
  if ((*instruction)->strings.size() != rows) {
    return fail("{} must be one string for each row", models::describe(**instruction));
  }
  const std::size_t width = values->size() / rows;
  for (const std::string& text : (*instruction)->strings) {
    const auto own = std::span(*values).subspan(frames.rows.size() * width, width);
    wire::Observation& observation = frames.rows.emplace_back();
    observation.mutable_state()->Add(own.begin(), own.end());
    // The calls that warm and test a model name no goal.
    const bool warms_up = text.starts_with(models::InstructionInput().warm_up);
    observation.set_instruction(warms_up ? instruction_for(0, {1, 0}) : text);
  }
  return frames;
}

// One tensor holds plans of one length, so in a batch a row of another is spoilt by NaNs instead.
Tensors write_reply(std::span<const wire::ModelOutput> outputs, bool is_batch, bool gave_up) {
  const int length = gave_up               ? 0
                     : outputs.size() == 1 ? outputs.front().values_size()
                                           : 2 * FakePolicy::kSteps;
  std::vector<float> values;
  std::vector<float> done;
  for (const wire::ModelOutput& output : outputs) {
    if (!output.named().empty()) done.push_back(static_cast<float>(output.named(0).value()));
    if (output.values_size() == length) {
      values.insert(values.end(), output.values().begin(), output.values().end());
    } else {
      values.insert(values.end(), length, NAN);
    }
  }
  models::Shape shape{static_cast<std::size_t>(length / 2), 2};
  if (is_batch) shape.insert(shape.begin(), outputs.size());
  Tensors reply{models::float_tensor(models::Output().name, shape, values)};
  if (done.size() == outputs.size())
    reply.push_back(models::float_tensor("done", {done.size()}, done));
  return reply;
}

std::optional<Duration> budget_in(const Tensors& inputs) {
  constexpr float kLongestMs = 3'600'000;
  const auto ms = models::find_tensor(inputs, kBudgetName).and_then([](const auto* tensor) {
    return models::floats_of(*tensor);
  });
  if (!ms || ms->empty() || !(ms->front() >= 0 && ms->front() <= kLongestMs)) return std::nullopt;
  return from_seconds(ms->front() / 1e3);
}

// Each call waits on its own thread, and whichever wakes moves the Accelerator on for all.
class SharedModel {
 public:
  SharedModel(const Scenario& scenario, NodeIndex server, std::uint64_t seed,
              std::function<Duration()> run_time)
      : group_(scenario.server_group(server)),
        run_time_(std::move(run_time)),
        policy_(group_, scenario.limits, stable_hash("model", seed), too_fast_for_all(scenario)),
        accelerator_(
            group_, [this] { return policy_.draw_latency(); },
            [this, &scenario, server](Instant) {
              return slow_factor(scenario, server, run_time_());
            }) {}

  Served infer(const Tensors& inputs, std::optional<Duration> timeout,
               const std::stop_token& stop) {
    const Result<Frames> frames = read_frames(inputs, std::max(group_.batch, group_.dynamic_batch));
    if (!frames) return tl::unexpected(frames.error());
    std::unique_lock lock(mutex_);
    std::vector<server::ModelRow> rows;
    for (const wire::Observation& row : frames->rows) rows.push_back({.observation = row});
    const Duration time = run_time_();
    std::vector<wire::ModelOutput> outputs;
    for (server::RowOutput& output : policy_.answer_call(rows, time)) {
      if (!output) return tl::unexpected(output.error());
      outputs.push_back(std::move(*output));
    }
    const std::optional<Duration> budget = budget_in(inputs);
    const bool finished = work(lock, outputs.size(), budget ? budget : timeout, stop);
    if (!finished && !budget) return Tensors();
    Tensors reply = write_reply(outputs, frames->is_batch, !finished);
    if (const auto id = models::find_tensor(inputs, models::Config().echo.name)) {
      reply.push_back(**id);
    }
    if (const std::string& version = policy_.version(time); version != group_.model_version) {
      reply.push_back({"model_version", models::Type::kText, {1}, {}, {version}});
    }
    if (const std::string load = policy_.load(time); !load.empty()) {
      reply.push_back(
          {std::string(models::kLoadName), models::Type::kText, {1}, {}, {process_ + load}});
    }
    return reply;
  }

 private:
  // False if the call was given up.
  bool work(std::unique_lock<std::mutex>& lock, std::size_t rows, std::optional<Duration> budget,
            const std::stop_token& stop) {
    const io::Clock& clock = io::system_clock();
    const std::uint64_t call = ++calls_;
    Instant give_up_at = budget ? clock.now() + *budget : kNever;
    accelerator_.submit(clock.now(), call, static_cast<int>(rows));
    bool has_changed = true;
    while (!stop.stop_requested()) {
      const Instant now = clock.now();
      if (now >= give_up_at) {
        give_up_at = kNever;
        accelerator_.cancel(now, call);
        has_changed = true;
      }
      while (const auto ended = accelerator_.advance(now)) {
        finished_[ended->call] = !ended->cancelled;
        has_changed = true;
      }
      if (std::exchange(has_changed, false)) {
        ++changes_;
        changed_.notify_all();
      }
      if (auto own = finished_.extract(call)) return own.mapped();
      changed_.wait_for(lock, stop, std::min(give_up_at, accelerator_.next_timer()) - now,
                        [&, seen = changes_] { return changes_ != seen; });
    }
    return true;
  }

  const ServerGroup& group_;
  std::function<Duration()> run_time_;
  const std::string process_ =
      models::unique_id() + "-";  // The seed may be that of its last start.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  FakePolicy policy_;
  Accelerator accelerator_;
  std::uint64_t calls_ = 0;
  std::uint64_t changes_ = 0;
  std::map<std::uint64_t, bool> finished_;
};

}  // namespace

Service fake_service(const Scenario& scenario, NodeIndex server, std::uint64_t seed,
                     std::function<Duration()> run_time) {
  const ServerGroup& group = scenario.server_group(server);
  const auto model = std::make_shared<SharedModel>(scenario, server, seed, std::move(run_time));
  Service service{.version = group.model_version,
                  .infer = [model](const Tensors& inputs, const std::stop_token& stop) {
                    return model->infer(inputs, std::nullopt, stop);
                  }};
  if (group.dynamic_batch > 1) service.infer_within = std::bind_front(&SharedModel::infer, model);
  return service;
}

}  // namespace leash::lab
