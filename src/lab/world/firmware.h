// A motor controller that runs the keeper, on a clock of its own. Like a Body it is a plain value,
// and every Duration that names a moment is on the run's clock.
#pragma once

#include <array>
#include <cstdint>

#include "keeper/link.h"
#include "lab/scenario/scenario.h"

namespace leash::lab {

class Firmware {
 public:
  Firmware(const Scenario& scenario, NodeIndex robot);

  // True if that was a command, and the keeper took it.
  bool receive(Duration now, const keeper::Frame& frame);
  // Call report() at each of these times.
  [[nodiscard]] Duration next_report() const;
  void report();

  // For a time from the last call on.
  [[nodiscard]] Velocity velocity_at(Duration time) const;
  // It stands, and will until another command comes.
  [[nodiscard]] bool still() const;
  // Of the last command that it took.
  [[nodiscard]] Duration lapses_at() const { return when_it_shows(keeper_.valid_until); }

  // Gives the link the reports that have reached the board by `now`, and counts them in `read`.
  // A board that is frozen or off misses all but the last few.
  void deliver(Duration now, const SkewedClock& board, keeper::Link& link,
               std::uint64_t& read) const;

 private:
  struct Report {
    Duration arrives{};
    keeper::Frame frame;
  };

  [[nodiscard]] std::uint32_t counter(Duration time) const;
  [[nodiscard]] Duration when_it_shows(std::int64_t clock) const;

  SkewedClock clock_;
  Duration link_;
  leash_keeper keeper_{};
  Duration now_{};
  std::array<Report, 8> reports_{};  // A ring.
  std::uint64_t reported_ = 0;
};

}  // namespace leash::lab
