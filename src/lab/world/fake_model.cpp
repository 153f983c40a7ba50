#include "lab/world/fake_model.h"

#include <algorithm>

#include "lab/world/conditions.h"

namespace leash::lab {

FakeModel::FakeModel(const Scenario& scenario, NodeIndex server, std::uint64_t seed)
    : group_(scenario.server_group(server)),
      clock_(scenario.nodes[server].clock),
      policy_(group_, scenario.limits, stable_hash("model", seed)),
      trial_policy_(group_, scenario.limits, stable_hash("trial", seed)),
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
  if (policy_.runs_out_of_memory(call.rows.size(), time)) {
    accelerator_.skip(now, id);
  } else {
    accelerator_.submit(now, id, static_cast<int>(call.rows.size()));
  }
  outputs_[call.id] = policy_.answer_call(call.rows, time, !call.trial);
}

void FakeModel::cancel(Instant now, server::CallId call) {
  accelerator_.cancel(now, static_cast<std::uint64_t>(call));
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
