// What the board can prove about a keeper's clock, from the order of events alone.
#pragma once

#include <optional>

#include "units/units.h"

namespace leash::keeper {

// A time on the keeper's clock, which starts anew at each of its boots.
struct KeeperClock {};
using KeeperTime = std::chrono::time_point<KeeperClock, Duration>;

// A report was stamped before it arrived, and a command was heard after it was sent. Delay only
// loosens either bound, so a deadline that is written with earliest() is never later than meant.
class ClockBounds {
 public:
  ClockBounds() = default;
  // `ppm`: by how much the two clocks' rates may differ.
  explicit ClockBounds(std::int64_t ppm) : ppm_(ppm) {}

  // Each is false if the fact contradicts the earlier ones, which are then forgotten.
  bool stamped_before(KeeperTime stamp, Instant arrived) {
    const bool possible = !ceiling_ || stamp <= latest(arrived) + kCoarseness;
    if (!possible) ceiling_.reset();
    if (!floor_ || stamp >= earliest(arrived)) floor_ = {stamp, arrived};
    return possible;
  }
  bool heard_after(KeeperTime heard, Instant sent) {
    const bool possible = !floor_ || heard + kCoarseness >= earliest(sent);
    if (!possible) floor_.reset();
    if (!ceiling_ || heard <= latest(sent)) ceiling_ = {heard, sent};
    return possible;
  }

  // The board's clock has gained or lost that much on true time, so older facts say less.
  void loosen(Duration by) {
    if (floor_) floor_->theirs -= by;
    if (ceiling_) ceiling_->theirs += by;
  }

  [[nodiscard]] bool known() const { return floor_.has_value(); }
  // The least that the keeper's clock can show at `time`. Only once known().
  [[nodiscard]] KeeperTime earliest(Instant time) const {
    return floor_->theirs + (time - floor_->ours) - drift(time - floor_->ours);
  }

 private:
  // A controller's counter may move only once a millisecond.
  static constexpr Duration kCoarseness = 2ms;

  struct Pair {
    KeeperTime theirs;
    Instant ours;
  };

  [[nodiscard]] KeeperTime latest(Instant time) const {
    return ceiling_->theirs + (time - ceiling_->ours) + drift(time - ceiling_->ours);
  }
  [[nodiscard]] Duration drift(Duration over) const {
    return Duration((magnitude(over.count()) * ppm_ + 999'999) / 1'000'000);
  }

  std::int64_t ppm_ = 0;
  std::optional<Pair> floor_;
  std::optional<Pair> ceiling_;
};

}  // namespace leash::keeper
