// When the fake model's calls end. It runs so many at once and queues the rest, and may merge
// waiting calls into one run, as Triton's dynamic batcher does. It reads no clock.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "lab/scenario/scenario.h"

namespace leash::lab {

class Accelerator {
 public:
  struct Ended {
    std::uint64_t call = 0;
    bool cancelled = false;
  };

  // `group` must outlive it. `draw` gives the time of a run of one frame, and `slow_factor`
  // multiplies every time of a run that starts then.
  Accelerator(const ServerGroup& group, std::function<Duration()> draw,
              std::function<double(Instant)> slow_factor);

  // `rows` is from 1 to the group's `batch`.
  void submit(Instant now, std::uint64_t call, int rows);
  // The call ends at once, without a run.
  void skip(Instant now, std::uint64_t call);
  // A run stops, at its next step, once all of its calls are cancelled.
  void cancel(Instant now, std::uint64_t call);

  // Read it again after every call.
  [[nodiscard]] Instant next_timer() const;
  // Starts what is due, and gives a call that has ended by `now`. Repeat until there is none.
  std::optional<Ended> advance(Instant now);

 private:
  struct Call {
    std::uint64_t id = 0;
    int rows = 0;
    Instant arrived;
    bool wanted = true;
  };
  struct Run {
    std::vector<Call> calls;
    Instant started;
    Instant ends;
    Duration cancel_step{};
    bool cut_short = false;
  };

  [[nodiscard]] Instant next_start() const;
  void start_due_runs(Instant now);

  const ServerGroup& group_;
  std::function<Duration()> draw_;
  std::function<double(Instant)> slow_factor_;
  std::deque<Call> waiting_;
  std::vector<Run> runs_;
  std::deque<Ended> ended_;
  Instant ended_at_;
  std::set<int> compiled_{1};  // Sizes of run.
};

}  // namespace leash::lab
