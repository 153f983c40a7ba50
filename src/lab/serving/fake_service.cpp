#include "lab/serving/fake_service.h"

#include <condition_variable>
#include <mutex>

#include "base/time.h"
#include "lab/world/fake_policy.h"
#include "lab/world/motion.h"
#include "models/config.h"

namespace leash::lab {
namespace {

using models::Tensors;

Result<wire::Observation> observation_in(const Tensors& inputs) {
  const auto state =
      models::find_tensor(inputs, models::StateInput().name).and_then([](const auto* tensor) {
        return models::floats_of(*tensor);
      });
  if (!state) return tl::unexpected(state.error());
  const auto instruction = models::find_tensor(inputs, models::InstructionInput().name);
  if (!instruction) return tl::unexpected(instruction.error());
  if ((*instruction)->strings.size() != 1) {
    return fail("{} must be one string", models::describe(**instruction));
  }
  wire::Observation observation;
  observation.mutable_state()->Add(state->begin(), state->end());
  // The call that warms a model names no goal.
  const std::string& text = (*instruction)->strings.front();
  const bool warms_up = text == models::InstructionInput().warm_up;
  observation.set_instruction(warms_up ? instruction_for(0, {1, 0}) : text);
  return observation;
}

std::optional<Duration> budget_in(const Tensors& inputs) {
  constexpr float kLongestMs = 3'600'000;
  const auto ms = models::find_tensor(inputs, kBudgetName).and_then([](const auto* tensor) {
    return models::floats_of(*tensor);
  });
  if (!ms || ms->size() != 1 || !(ms->front() >= 0 && ms->front() <= kLongestMs))
    return std::nullopt;
  return from_seconds(ms->front() / 1e3);
}

class SharedPolicy {
 public:
  SharedPolicy(const Scenario& scenario, NodeIndex server, std::uint64_t seed)
      : policy_(scenario.server_group(server), scenario.limits, stable_hash("model", seed)),
        cancel_step_(scenario.server_group(server).cancel_step) {}

  Result<Tensors> infer(const Tensors& inputs, double slow_factor, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    const auto slowed = [&](Duration time) { return from_seconds(to_seconds(time) * slow_factor); };
    const Duration latency = slowed(policy_.draw_latency());
    const std::optional<Duration> budget = budget_in(inputs);
    const Duration step = slowed(cancel_step_);
    const Duration worked =
        budget && step > 0s ? std::min(latency, next_stop(*budget, step)) : latency;
    const Result<wire::ModelOutput> output = observation_in(inputs).and_then(
        [&](const wire::Observation& observation) { return policy_.answer(observation); });
    if (!output) return tl::unexpected(output.error());
    std::condition_variable_any().wait_for(lock, stop, worked, [] { return false; });
    const std::span<const float> values(output->values().data(),
                                        worked < latency ? 0 : output->values_size());
    return Tensors{models::float_tensor(models::Output().name, {values.size() / 2, 2}, values)};
  }

 private:
  std::mutex mutex_;
  FakePolicy policy_;
  Duration cancel_step_;
};

}  // namespace

Service fake_service(const Scenario& scenario, NodeIndex server, std::uint64_t seed,
                     std::function<double()> slow_factor) {
  return {.version = scenario.server_group(server).model_version,
          .infer = [policy = std::make_shared<SharedPolicy>(scenario, server, seed),
                    slow_factor = std::move(slow_factor)](const Tensors& inputs,
                                                          const std::stop_token& stop) {
            return policy->infer(inputs, slow_factor(), stop);
          }};
}

}  // namespace leash::lab
