// Keeps the records that are still in force, to open the next segment with.
#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "log/record.pb.h"

namespace leash::log {

// A Brake does not, because its ramp starts from what came before.
inline bool sets_course(const Record& record) {
  return record.has_started() || record.has_rest() || record.has_missed();
}

// What the wall clock said at tick 0, going by an Anchor record. Times are printed to the
// millisecond, and it is cut to that, so that a printed time names its own tick.
inline WallTime tick_zero_of(const Record& anchor) {
  const WallTime time(Duration(anchor.anchor().unix_us()));
  return std::chrono::floor<std::chrono::milliseconds>(time) - anchor.tick() * kTickPeriod;
}

// A Summary takes clocks that differ by less for one.
inline constexpr Duration kSameClock = 1s;
void add_to(Summary& summary, const Record& record);

class RecapKeeper {
 public:
  void add(Batch batch);
  [[nodiscard]] Recap recap() const;

 private:
  std::map<std::uint64_t, Record> records_;  // By their place in the boot.
  std::uint64_t running_schedule_ = 0;
};

}  // namespace leash::log
