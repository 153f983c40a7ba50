// How much a Courier may send at once: the size of a burst, and the parts that may be under way.
#pragma once

#include <cstddef>

#include "units/units.h"

namespace leash::wire {

class SendWindow {
 public:
  // A radio is trusted with so many datagrams at once, until it shows that it bears more.
  static constexpr std::size_t kFirst = 32;
  static constexpr double kLeast = 4;
  // The window grows while parts queue for under half of this, and shrinks if they queue for more.
  static constexpr Duration kLongQueue = 50ms;

  // Only a radio is trusted with no more than kFirst at first.
  explicit SendWindow(std::size_t first_burst)
      : burst_(first_burst), radio_(first_burst <= kFirst) {}

  [[nodiscard]] std::size_t burst() const { return burst_; }
  [[nodiscard]] double parts() const { return parts_; }
  // When a queue last overflowed.
  [[nodiscard]] Instant narrowed() const { return narrowed_; }
  // For a while after that, parts are paced and no burst is trusted.
  [[nodiscard]] bool is_wary(Instant now) const { return narrowed_ >= now - wary_for_; }

  // Parts have arrived after waiting for `queued`. `wanted` is the size of the messages that the
  // window has held back, or zero if it has held back none.
  void on_arrived(Instant now, std::size_t arrived, Duration queued, std::size_t wanted,
                  Duration round_trip);
  void on_paced_loss();
  // So many of those had only been overtaken.
  void forgive(std::size_t losses) { parts_ += static_cast<double>(losses); }
  void on_overflow(Instant now, std::size_t too_many);
  // So many parts all left at once and kept their end.
  void on_passed_whole(Instant now, std::size_t parts, Duration queued);
  // From the first piece of a burst to its last, as they arrived.
  void on_spread(Duration spread);
  void distrust() { burst_ = 0; }

 private:
  std::size_t burst_;
  bool radio_;
  double parts_ = kFirst;
  Instant narrowed_ = Instant::min();
  Duration wary_for_{};
};

}  // namespace leash::wire
