// Which of a pod's waiting rows an idle GPU takes, and when.
#pragma once

#include <algorithm>
#include <span>

#include "units/units.h"

namespace leash::server {

// The median time of a call with 1, 2, ... rows, up to the most. Zero: unknown.
using CallTimes = std::span<const Duration>;

[[nodiscard]] inline Duration time_of(CallTimes times, int rows) {
  return times[std::min(static_cast<std::size_t>(rows), times.size()) - 1];
}

// A row, as the batcher sees it.
struct Seat {
  Instant came;
  Instant due;            // If its call ends later, its robot has a gap between leases.
  Instant gives_up;       // If it has not started by then, a newer frame would do better.
  Instant lingers_until;  // Or then, where rows that would wait long are sent back as they come.
  int planned = 1;        // Its relay chose the frame for a batch of so many.
  bool alone = false;     // It might spoil a batch.
};

// For a row that its relay wants answered by `due`, and that is of no use after `useless`, in a
// pod of so many `slots`.
[[nodiscard]] Seat seat_for(Instant now, Instant due, Instant useless, int planned, bool alone,
                            CallTimes usual, int slots);

// The most rows, up to the `planned`, that a GPU runs about as soon as the pod's `usual` one would.
[[nodiscard]] int rows_in_step(CallTimes own, CallTimes usual, int planned);

struct Batch {
  int rows = 0;        // From the front of the queue.
  Instant not_before;  // Until then, the GPU should wait for more.
};

// The `queue` is in order of due time, and not empty. Only its first row may be one that goes
// alone. GPUs are `scarce` unless others stand idle too.
[[nodiscard]] Batch next_batch(Instant now, std::span<const Seat> queue, CallTimes own,
                               CallTimes usual, bool scarce);

}  // namespace leash::server
