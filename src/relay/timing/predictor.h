// Works out cruises for a relay, which is its dearest work. Like robots share them, and each turn
// of the loop pays for only so many: a late relay sees every robot's delays move, and would
// otherwise spend all of its time predicting them anew (journal/overload.md).
#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "relay/timing/cruise.h"

namespace leash::relay {

class Predictor {
 public:
  // As cruises(), but perhaps those of a robot that differs by a millisecond or two, a moment ago.
  // They last until the next call.
  const Cruises& predict(Instant now, const RobotTiming& robot, const Service& service,
                         bool denser_too);

  // A turn of the loop has passed, in a relay that has the time for that `share` of its work.
  void refill(double share = 1);
  // An `urgent` prediction may borrow from later turns.
  [[nodiscard]] bool can_afford(bool urgent) const { return budget_ > (urgent ? -kMostSaved : 0); }
  // The cruises that it has worked out so far.
  [[nodiscard]] std::uint64_t worked_out() const { return worked_out_; }

 private:
  static constexpr double kMostSaved = 400;
  using Kind = std::array<std::int64_t, 11>;

  std::map<std::pair<std::shared_ptr<const LatencyShape>, Kind>, Cruises> known_;
  Instant known_since_ = Instant::min();
  double budget_ = kMostSaved;
  std::uint64_t worked_out_ = 0;
};

}  // namespace leash::relay
