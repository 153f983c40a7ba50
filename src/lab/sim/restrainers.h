// Those who limit, hold and stop a simulated robot. Each fault is an owner, and speaks only as it
// begins and ends, so the robot obeys the scenario only if its orders::Set keeps every word.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "orders/set.h"

namespace leash::sim {

class Restrainers {
 public:
  // `improvised` is the fault of an ambush that has sprung, if any.
  void follow(const lab::Scenario& scenario, lab::NodeIndex robot, Duration time,
              const lab::Fault* improvised);
  // For operators' orders.
  void change(const std::function<void(orders::Set&)>& change) {
    change(set_);
    strictest_ = set_.strictest();
  }
  // The robot has only what its last boot saved.
  void restart();
  [[nodiscard]] const orders::Strictest& strictest() const { return strictest_; }

 private:
  struct Owner {
    std::optional<orders::Key> standing;
    std::string last_lift;
  };

  void speak(std::size_t number, const lab::Fault* fault);

  std::uint32_t boots_ = 0;
  orders::Set set_{boots_};
  orders::Strictest strictest_;
  std::vector<Owner> owners_;
};

}  // namespace leash::sim
