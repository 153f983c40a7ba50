// The core that runs a node's network thread. Work takes time, and what arrives meanwhile waits.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "units/units.h"

namespace leash::sim {

// Times are on the run's clock. The costs are fitted to the measured relay in docs/relay-cost.md.
class Processor {
 public:
  // From now on it takes this many times as long over everything, and over what it has yet to do.
  // False if that is no change.
  bool set_factor(Duration now, double factor) {
    const double change = factor / std::exchange(factor_, factor);
    if (change == 1) return false;
    const Fine owed = std::max<Fine>(free_at_ - now, 0ns);
    const Fine more(static_cast<std::int64_t>((change - 1) * static_cast<double>(owed.count())));
    free_at_ += more;
    busy_ += more;
    return true;
  }

  // A message is received or sent. Returns how long it is until that is done.
  Duration handle(Duration now, std::size_t datagrams) {
    return spend(now, kPerMessage + static_cast<std::int64_t>(datagrams) * kPerDatagram);
  }
  void shake_hands(Duration now) { spend(now, kPerFlight); }
  // A relay has predicted so many cruises, and weighed so many robots for their turns.
  void schedule(Duration now, std::uint64_t cruises, std::uint64_t visits) {
    const Fine cost = static_cast<std::int64_t>(cruises) * kPerCruise +
                      static_cast<std::int64_t>(visits) * kPerVisit;
    if (cost > 0ns) spend(now, cost);
  }

  [[nodiscard]] Duration free_at() const { return std::chrono::floor<Duration>(free_at_); }

  // Since the last call.
  double take_busy_share(Duration now) {
    const Fine ahead = std::max<Fine>(free_at_ - now, 0ns);
    const Fine busy = std::exchange(busy_, ahead) - ahead;
    const Fine span = now - std::exchange(measured_from_, now);
    return busy >= span ? 1 : static_cast<double>(busy.count()) / static_cast<double>(span.count());
  }

  // Its process has ended, with whatever it had left to do.
  void reset(Duration now) {
    free_at_ = measured_from_ = now;
    busy_ = {};
  }

 private:
  using Fine = std::chrono::nanoseconds;

  static constexpr Fine kPerWake = 45us;
  static constexpr Fine kPerMessage = 11us;
  static constexpr Fine kPerDatagram = 600ns;
  static constexpr Fine kPerFlight = 100us;
  static constexpr Fine kPerCruise = 15us;
  static constexpr Fine kPerVisit = 600ns;

  Duration spend(Duration now, Fine cost) {
    if (now > free_at_) {
      free_at_ = now;
      cost += kPerWake;
    }
    const Fine takes(static_cast<std::int64_t>(factor_ * static_cast<double>(cost.count())));
    free_at_ += takes;
    busy_ += takes;
    return free_at() - now;
  }

  double factor_ = 1;
  Fine free_at_{};
  Fine busy_{};
  Duration measured_from_{};
};

}  // namespace leash::sim
