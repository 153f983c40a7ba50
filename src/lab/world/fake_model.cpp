#include "lab/world/fake_model.h"

#include <algorithm>

#include "lab/world/conditions.h"

namespace leash::lab {

FakeModel::FakeModel(const Scenario& scenario, NodeIndex server, std::uint64_t seed)
    : scenario_(scenario),
      server_(server),
      group_(scenario.server_group(server)),
      clock_(scenario.nodes[server].clock),
      policy_(group_, scenario.limits, stable_hash("model", seed), too_fast_for_all(scenario)),
      trial_policy_(group_, scenario.limits, stable_hash("trial", seed),
                    too_fast_for_all(scenario)),
      accelerator_(
          group_, [this] { return (in_trial_ ? trial_policy_ : policy_).draw_latency(); },
          [&scenario, server](Instant now) {
            return slow_factor(scenario, server, scenario.nodes[server].clock.reaches(now));
          }) {}

void FakeModel::open(Instant now, server::ModelListener& listener) {
  listener_ = &listener;
  ready_at_ = now;
}

void FakeModel::start(Instant now, const server::ModelCall& call) {
  in_trial_ = call.trial;
  const auto id = static_cast<std::uint64_t>(call.id);
  const Duration time = clock_.reaches(now);
  if (policy_.runs_out_of_memory(call.rows.size(), time) ||
      suffers(scenario_, server_, FaultKind::kRejects, time)) {
    accelerator_.skip(now, id);
  } else {
    accelerator_.submit(now, id, static_cast<int>(call.rows.size()));
  }
  suffer_faults(time, outputs_[call.id] = policy_.answer_call(call.rows, time, !call.trial));
}

void FakeModel::suffer_faults(Duration time, server::ModelOutputs& outputs) const {
  using server::Failure;
  for (const Fault& fault : scenario_.faults) {
    if (fault.kind < FaultKind::kRejects || !fault.afflicts(server_, time)) continue;
    for (server::RowOutput& output : outputs) {
      if (fault.kind == FaultKind::kRejects) {
        output = tl::unexpected(Failure({"bad request"}, Failure::kRejected));
      }
      if (!output || output->values().empty()) continue;
      if (fault.kind == FaultKind::kWrongPlans) {
        output->set_values(0, too_fast_for_all(scenario_) *
                                  static_cast<float>(scenario_.limits.linear.max_per_s / 1e6));
      } else if (fault.kind == FaultKind::kShortPlans) {
        output->mutable_values()->Truncate(std::min(output->values_size(), 2 * fault.steps));
      }
    }
  }
}

void FakeModel::cancel(Instant now, server::CallId call) {
  accelerator_.cancel(now, static_cast<std::uint64_t>(call));
}

std::optional<wire::Observation> FakeModel::make_up_frame(std::size_t number) {
  wire::Observation frame;
  frame.set_instruction("x=5 y=0");
  Random random(number);
  for (int i = 0; i < 5; ++i) frame.add_state(static_cast<float>(random.uniform(-0.5, 0.5)));
  return frame;
}

Instant FakeModel::next_timer() const { return std::min(ready_at_, accelerator_.next_timer()); }

void FakeModel::on_timer(Instant now) {
  if (ready_at_ <= now) {
    ready_at_ = kNever;
    listener_->on_model_ready(now, version_ = policy_.version(clock_.reaches(now)));
  }
  // The listener may start more work.
  while (const auto ended = accelerator_.advance(now)) {
    const server::CallId call{ended->call};
    server::ModelOutputs outputs = std::move(outputs_.extract(call).mapped());
    if (ended->cancelled) std::ranges::fill(outputs, fail("cancelled"));
    // As with a real model, only a reply shows that it has been reloaded.
    if (outputs.front() && outputs.front()->version().name() != version_) {
      listener_->on_model_ready(now, version_ = outputs.front()->version().name());
    }
    listener_->on_model_done(now, call, std::move(outputs));
  }
}

}  // namespace leash::lab
