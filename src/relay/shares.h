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

  // A robot that would move here if the pool had slots.
  void add_suitor(double weight, double need);

  [[nodiscard]] bool empty() const { return by_weight_.empty(); }
  [[nodiscard]] double largest_need() const { return largest_need_; }
  // The level at which the robots take all of `slots`.
  [[nodiscard]] double level(double slots) const;
  // The level that servers are told, if the pool had that many slots. Fewer than one robot needs
  // are of little use, so they are bid for as if there were more: a small cluster's slots gather
  // at a few relays, and its robots follow.
  [[nodiscard]] double bid(double slots) const;

 private:
  struct Class {
    int robots = 0;
    double need = 0;  // Summed.
  };

  void count(double weight, double need);

  std::map<double, Class> by_weight_;
  int parked_ = 0;
  double weight_ = 0;  // Suitors included.
  double largest_need_ = 0;
  bool has_suitors_ = false;
};

}  // namespace leash::relay
