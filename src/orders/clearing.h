// One command's clearing of the faults at one site. A robot's first word in the roll call settles
// which fault that is, so no later fault is cleared.
#pragma once

#include <map>
#include <string>

#include "wire/orders.pb.h"

namespace leash::orders {

class Clearing {
 public:
  using Robot = wire::OrderReport::Robot;

  void on_report(const wire::OrderReport& report);
  // For the relay that sent `report`.
  void add_clearances(const wire::OrderReport& report, wire::OrderRequest& request) const;
  // What has come of it for a robot of the roll call. One that had no fault is `elsewhere`.
  [[nodiscard]] Robot outcome(const Robot& reported) const;

 private:
  std::map<std::string, Robot> robots_;
};

}  // namespace leash::orders
