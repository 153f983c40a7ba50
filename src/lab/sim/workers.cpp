#include "lab/sim/workers.h"

#include <utility>

namespace leash::sim {
namespace {

// Long enough for a running member to finish a job. On a busy machine a yield costs many rounds.
constexpr int kSpinsBeforeYielding = 1'000'000;

}  // namespace

// A round is shorter than it takes to wake a thread, so members poll where std::barrier sleeps.
Workers::Workers(std::size_t members, std::size_t jobs, std::function<void(std::size_t)> task)
    : task_(std::move(task)), claims_(jobs) {
  for (std::size_t member = 1; member < members; ++member) {
    threads_.emplace_back([this,
                           first = member * jobs / members](const std::stop_token& dismissed) {
      for (std::uint64_t seen = 0; !dismissed.stop_requested();) {
        const std::uint64_t round = round_;
        std::exchange(seen, round) == round ? std::this_thread::yield() : take_jobs(first, round);
      }
    });
  }
}

void Workers::work() {
  unfinished_ = claims_.size();
  take_jobs(0, ++round_);
  for (std::int64_t spins = 0; unfinished_ > 0; ++spins) {
    if (spins > kSpinsBeforeYielding) std::this_thread::yield();
  }
}

// A member starts with the jobs whose memory is in its cache, and goes on to those that are left.
// So no round waits for a member that the system has not given a processor.
void Workers::take_jobs(std::size_t first, std::uint64_t round) {
  for (std::size_t i = 0; i < claims_.size(); ++i) {
    const std::size_t job = (first + i) % claims_.size();
    std::uint64_t last = round - 1;
    if (claims_[job].round != last || !claims_[job].round.compare_exchange_strong(last, round))
      continue;
    task_(job);
    --unfinished_;
  }
}

}  // namespace leash::sim
