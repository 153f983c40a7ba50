#include "relay/scheduler/media/calendar.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace leash::relay {
namespace {

constexpr int kMostFramesPutOff = 16;

}  // namespace

double Calendar::place(double now_s, Entry entry, double period_s, double later_costs,
                       double sooner_costs) {
  Entry tried = entry;
  entry.at_s -= period_s;
  double least_s =
      sooner_costs < INFINITY ? sooner_costs * period_s + delay_s(now_s, entry) : INFINITY;
  for (int later = 0; later <= kMostFramesPutOff; ++later, tried.at_s += period_s) {
    const double put_off_s = later_costs * later * period_s;
    if (put_off_s >= least_s) break;
    const double cost_s = put_off_s + delay_s(now_s, tried);
    if (cost_s < least_s) std::tie(entry, least_s) = std::pair(tried, cost_s);
  }
  entries_.insert(std::ranges::upper_bound(entries_, entry.at_s, {}, &Entry::at_s), entry);
  return entry.at_s;
}

void Calendar::remove(double now_s, LinkId robot) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.robot == robot || entry.at_s < now_s - kLostAfterS;
  });
}

double Calendar::delay_s(double now_s, const Entry& entry) const {
  double free_s = -HUGE_VAL;
  auto next = entries_.begin();
  for (; next != entries_.end() && next->at_s <= entry.at_s; ++next) {
    // One that is overdue is taken to be half sent.
    free_s = std::max({free_s, next->at_s, now_s - next->takes_s / 2}) + next->takes_s;
  }
  double delay_s = std::max(0.0, free_s - entry.at_s);
  double later_s = entry.at_s + delay_s + entry.takes_s;
  for (; next != entries_.end() && next->at_s < later_s; ++next) {
    free_s = std::max(free_s, next->at_s);
    delay_s += later_s - free_s;
    free_s += next->takes_s;
    later_s += next->takes_s;
  }
  return delay_s;
}

}  // namespace leash::relay
