#include "lab/sim/crew.h"

#include <utility>

namespace leash::sim {

// A round is shorter than it takes to wake a thread, so members yield where std::barrier sleeps.
Crew::Crew(std::size_t members, std::function<void(std::size_t)> job) : job_(std::move(job)) {
  for (std::size_t member = 1; member < members; ++member) {
    threads_.emplace_back([this, member](const std::stop_token& dismissed) {
      for (std::uint64_t done = 0; !dismissed.stop_requested(); std::this_thread::yield()) {
        if (rounds_ == done) continue;
        job_(member);
        ++done;
        --working_;
      }
    });
  }
}

void Crew::work() {
  working_ = threads_.size();
  ++rounds_;
  job_(0);
  while (working_ > 0) std::this_thread::yield();
}

}  // namespace leash::sim
