#include "server/pod/batcher.h"

namespace leash::server {
namespace {

// In percent of a call's median time.
constexpr int kNearlyAllCalls = 107;  // End within this.
constexpr int kInStep = 125;
constexpr int kLongestGathering = 45;
// In percent of the time for which its plan would drive, a row waits so much longer than is usual.
constexpr int kPatience = 9;

}  // namespace

Seat seat_for(Instant now, Instant due, Instant useless, int planned, bool alone, CallTimes usual,
              int slots) {
  const Duration call = time_of(usual, planned);
  // No relay gets ahead of the queue by naming a time that has passed.
  due = std::max(due, now + call);
  const Duration usual_wait = call * (planned - 1) / planned / std::max(1, slots);
  // Even a row that may well be too late takes an idle GPU, or a slow model would get no work.
  const Duration patience = std::max<Duration>((useless - now - call) * kPatience / 100, 1ms);
  const auto start_by = [&](Duration wait) {
    return std::min(useless, std::max(due - call * kNearlyAllCalls / 100, now + usual_wait + wait));
  };
  return {now, due, start_by(patience), start_by(2 * patience), planned, alone};
}

int rows_in_step(CallTimes own, CallTimes usual, int planned) {
  int rows = std::min(planned, static_cast<int>(own.size()));
  while (rows > 1 && time_of(own, rows) > time_of(usual, planned) * kInStep / 100) --rows;
  return rows;
}

Batch next_batch(Instant now, std::span<const Seat> queue, CallTimes own, CallTimes usual,
                 bool scarce) {
  const Seat& first = queue.front();
  if (first.alone) return {1, now};
  const auto last_start = [&](int rows) {
    return first.due - time_of(own, rows) * kNearlyAllCalls / 100;
  };

  // The planned rows go even if the first is then late, since smaller batches would only lengthen
  // the queue. More go if the first stays in time.
  const int planned = rows_in_step(own, usual, first.planned);
  int rows = static_cast<int>(std::min(queue.size(), own.size()));
  while (rows > planned && now > last_start(rows)) --rows;
  if (rows >= planned || !scarce) return {rows, now};

  // A short batch waits for one more row, while its first can afford that.
  const Instant oldest = std::ranges::min(queue, {}, &Seat::came).came;
  const Duration patience = time_of(own, planned) * kLongestGathering / 100;
  return {rows, std::min(last_start(rows + 1), oldest + patience)};
}

}  // namespace leash::server
