// How slots are shared among robots: max-min fairness by weight, as water finds its level.
//
// At level L, a robot of weight w gets w * L slots, but no more than it needs until robots of
// weight 1 have as much. Relays compare their levels, so one rule holds across the whole cluster.
#pragma once

#include <algorithm>
#include <map>

namespace leash::relay {

constexpr double share_at(double level, double weight, double need) {
  return std::max(std::min(weight * level, need), std::min(weight, 1.0) * level);
}

class Demand {
 public:
  void add(double weight, double need);
  // A parked robot may start at any moment, so a pool with slots to spare keeps some near it.
  void add_parked() { ++parked_; }

  // Robots that would come if the pool had a slot. They earn it that one, and no more.
  void add_suitors(double weight) { suitors_ += weight; }

  // The level at which the robots take all of `slots`.
  [[nodiscard]] double level(double slots) const;

 private:
  struct Class {
    int robots = 0;
    double need = 0;  // Summed.
  };

  std::map<double, Class> by_weight_;
  int parked_ = 0;
  double suitors_ = 0;
};

}  // namespace leash::relay
