#include "lab/world/fake_model.h"

#include <algorithm>

#include "base/time.h"
#include "lab/world/conditions.h"

namespace leash::lab {

FakeModel::FakeModel(const Scenario& scenario, NodeIndex server, std::uint64_t seed)
    : scenario_(scenario),
      server_(server),
      policy_(scenario.server_group(server), scenario.limits, stable_hash("model", seed)) {}

void FakeModel::open(Instant now, server::ModelListener& listener) {
  listener_ = &listener;
  ready_at_ = now;
}

void FakeModel::start(Instant now, const server::ModelCall& call) {
  const double factor =
      slow_factor(scenario_, server_, scenario_.nodes[server_].clock.reaches(now));
  const auto slowed = [&](Duration time) { return from_seconds(to_seconds(time) * factor); };
  running_.push_back({call.id, now, slowed(scenario_.server_group(server_).cancel_step),
                      now + slowed(policy_.draw_latency()), policy_.answer(call.observation)});
}

void FakeModel::cancel(Instant now, server::CallId call) {
  const auto work = std::ranges::find(running_, call, &Work::call);
  if (work == running_.end() || work->cancel_step == Duration::zero()) return;
  const Instant stops = work->started + next_stop(now - work->started, work->cancel_step);
  if (stops >= work->ends) return;
  work->ends = stops;
  work->output = fail("cancelled");
}

Instant FakeModel::next_timer() const {
  Instant next = ready_at_;
  for (const Work& work : running_) next = std::min(next, work.ends);
  return next;
}

void FakeModel::on_timer(Instant now) {
  if (ready_at_ <= now) {
    ready_at_ = kNever;
    listener_->on_model_ready(now, scenario_.server_group(server_).model_version);
  }
  // The listener may start more work.
  while (next_timer() <= now) {
    const auto first = std::ranges::min_element(running_, {}, &Work::ends);
    Work work = std::move(*first);
    running_.erase(first);
    listener_->on_model_done(now, work.call, std::move(work.output));
  }
}

}  // namespace leash::lab
