// Measures pools by simulating a sample of the fleet on each, several at a time.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <vector>

#include "lab/capacity/scratch.h"
#include "lab/capacity/sizing.h"
#include "lab/scenario/scenario.h"

namespace leash::capacity {

// Of the warm-up, and of the measured time.
inline constexpr Duration kLongestProbe = 600s;

enum class Purpose : std::uint8_t {
  kDistance,  // Metres settle more slowly than the share does.
  kShare,
  kMostShare,  // No robot waits for a slot, so a few tell as much as many.
};

class Prober {
 public:
  // `fleet` must outlive it.
  Prober(const lab::Scenario& fleet, int jobs) : fleet_(fleet), cores_(jobs) {}

  // Any thread may call it. The result does not depend on `jobs`.
  Result<std::vector<Outcome>> measure(Duration expiry, const std::vector<std::int64_t>& pools,
                                       Purpose purpose);

  [[nodiscard]] std::int64_t runs() const { return runs_; }
  [[nodiscard]] std::int64_t broken_promises() const { return broken_promises_; }

 private:
  // A semaphore that std::scoped_lock can hold.
  class Cores {
   public:
    explicit Cores(int count) : free_(count) {}
    void lock();
    void unlock();

   private:
    std::mutex mutex_;
    std::condition_variable freed_;
    int free_;
  };

  Result<Outcome> probe(Duration expiry, std::int64_t servers, Purpose purpose);

  const lab::Scenario& fleet_;
  Scratch scratch_;
  Cores cores_;
  std::atomic<std::int64_t> runs_ = 0;
  std::atomic<std::int64_t> broken_promises_ = 0;
};

// Whether one minute of the scenario is like another: no fault, late start or dwelling.
bool is_steady(const lab::Scenario& fleet);

}  // namespace leash::capacity
