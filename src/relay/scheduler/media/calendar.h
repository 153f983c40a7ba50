// The frames that have been asked for in one radio cell, so that the next can miss them.
#pragma once

#include <cmath>
#include <vector>

#include "units/units.h"

namespace leash::relay {

class Calendar {
 public:
  // Times are on the relay's clock.
  struct Entry {
    LinkId robot{};
    double at_s = 0;  // When it joins the queue.
    double takes_s = 0;
  };

  // A frame that has not come so long after its time is lost.
  static constexpr double kLostAfterS = 0.25;

  // Enters that frame, or another of its camera if that is better for all. Returns its time.
  // The harm of a later frame, and of the one before, are shares of that of the same time in a
  // queue.
  double place(double now_s, Entry entry, double period_s, double later_costs,
               double sooner_costs = INFINITY);
  // Also drops the frames that are lost.
  void remove(double now_s, LinkId robot);

 private:
  // How long the frame would queue, and how much longer it would make the others, in sum.
  [[nodiscard]] double delay_s(double now_s, const Entry& entry) const;

  std::vector<Entry> entries_;  // By time.
};

}  // namespace leash::relay
