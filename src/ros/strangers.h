// A command may write and exit before the bridge has learned which topic its publisher has. Its
// packet still comes, and its shape shows whether it may stop, hold, park or slow the robot.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <map>

#include "ros/publishers.h"

namespace leash::ros {

class Strangers {
 public:
  void on_restraint(Instant now, PublisherId id) {
    if (std::ranges::count(known_, id) > 0 || unknown_.contains(id)) return;
    find_or_add(unknown_, id, [](Instant since) { return since; }) = latest_ = now;
  }
  void on_known(Instant now, PublisherId id) {
    if (std::ranges::count(known_, id) == 0) known_.push_back(id);
    if (unknown_.erase(id) > 0) awaited_until_ = now + kTakesEffect;
  }
  void release() { unknown_.clear(); }

  // That counts as a stop by hand.
  [[nodiscard]] bool restrain() const { return !unknown_.empty(); }
  [[nodiscard]] Instant latest() const { return latest_; }
  // One has become known, and its word may be yet to take effect.
  [[nodiscard]] bool is_awaited(Instant now) const { return now < awaited_until_; }

 private:
  static constexpr Duration kTakesEffect = 500ms;

  Publishers<Instant> unknown_;
  boost::circular_buffer<PublisherId> known_{4096};
  Instant latest_ = kLongAgo;
  Instant awaited_until_ = kLongAgo;
};

}  // namespace leash::ros
