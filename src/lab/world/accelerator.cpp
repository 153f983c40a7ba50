#include "lab/world/accelerator.h"

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "lab/world/fake_policy.h"

namespace leash::lab {

Accelerator::Accelerator(const ServerGroup& group, std::function<Duration()> draw,
                         std::function<double(Instant)> slow_factor)
    : group_(group), draw_(std::move(draw)), slow_factor_(std::move(slow_factor)) {}

void Accelerator::submit(Instant now, std::uint64_t call, int rows) {
  waiting_.push_back({call, rows, now});
  start_due_runs(now);
}

void Accelerator::skip(Instant now, std::uint64_t call) {
  ended_.push_back({call, false});
  ended_at_ = now;
}

void Accelerator::cancel(Instant now, std::uint64_t call) {
  // A batcher's queue has timeouts, even where the work itself cannot stop.
  if ((group_.cancel_step > 0s || group_.dynamic_batch > 1) &&
      std::erase_if(waiting_, [&](const Call& waiting) { return waiting.id == call; }) > 0) {
    ended_.push_back({call, true});
    ended_at_ = now;
  }
  for (Run& run : runs_) {
    const auto member = std::ranges::find(run.calls, call, &Call::id);
    if (member == run.calls.end()) continue;
    member->wanted = false;
    if (run.cancel_step == 0s || std::ranges::any_of(run.calls, &Call::wanted)) return;
    const Instant stops = run.started + next_stop(now - run.started, run.cancel_step);
    run.cut_short = run.cut_short || stops < run.ends;
    run.ends = std::min(run.ends, stops);
  }
}

Instant Accelerator::next_timer() const {
  Instant next = ended_.empty() ? next_start() : ended_at_;
  for (const Run& run : runs_) next = std::min(next, run.ends);
  return next;
}

std::optional<Accelerator::Ended> Accelerator::advance(Instant now) {
  const auto first = std::ranges::min_element(runs_, {}, &Run::ends);
  if (ended_.empty() && first != runs_.end() && first->ends <= now) {
    for (const Call& call : first->calls) ended_.push_back({call.id, first->cut_short});
    ended_at_ = now;
    runs_.erase(first);
  }
  start_due_runs(now);
  if (ended_.empty()) return std::nullopt;
  const Ended ended = ended_.front();
  ended_.pop_front();
  return ended;
}

Instant Accelerator::next_start() const {
  if (waiting_.empty() || (group_.runs_at_once > 0 && std::ssize(runs_) >= group_.runs_at_once)) {
    return kNever;
  }
  int rows = 0;
  for (const Call& call : waiting_) rows += call.rows;
  return waiting_.front().arrived + (rows < group_.dynamic_batch ? group_.queue_delay : 0s);
}

void Accelerator::start_due_runs(Instant now) {
  while (next_start() <= now) {
    Run run{.started = now};
    int rows = 0;
    do {
      rows += waiting_.front().rows;
      run.calls.push_back(waiting_.front());
      waiting_.pop_front();
    } while (!waiting_.empty() && rows + waiting_.front().rows <= group_.dynamic_batch);
    const double slow = slow_factor_(now);
    run.cancel_step = from_seconds(to_seconds(group_.cancel_step) * slow);
    run.ends = now + from_seconds(to_seconds(draw_()) * slow * group_.batch_factor(rows));
    if (compiled_.insert(rows).second && group_.flaws.compile > 0s) {
      run.ends += group_.flaws.compile;
      run.cancel_step = 0s;
    }
    runs_.push_back(std::move(run));
  }
}

}  // namespace leash::lab
