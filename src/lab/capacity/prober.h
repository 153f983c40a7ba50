// Measures pools by simulating a sample of the fleet on each, several at a time.
#pragma once

// clang-format off
#include <utility>  // Asio 1.74 forgets it.
// clang-format on
#include <atomic>
#include <boost/asio/thread_pool.hpp>

#include "lab/capacity/sizing.h"
#include "lab/records/scratch.h"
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
  Result<Outcome> probe(Duration expiry, std::int64_t servers, Purpose purpose);

  const lab::Scenario& fleet_;
  records::Scratch scratch_{"leash-capacity"};
  std::atomic<std::int64_t> runs_ = 0;
  std::atomic<std::int64_t> broken_promises_ = 0;
  boost::asio::thread_pool cores_;
};

// Whether one minute of the scenario is like another: no fault, late start or dwelling.
bool is_steady(const lab::Scenario& fleet);

}  // namespace leash::capacity
