// One command's clearing of the faults at one site. A robot's first word in the roll call settles
// which fault that is. It is cleared only if a relay knew of it before the command began.
#pragma once

#include <map>
#include <string>

#include "units/units.h"
#include "wire/orders.pb.h"

namespace leash::orders {

class Clearing {
 public:
  using Robot = wire::OrderReport::Robot;

  void on_report(const wire::OrderReport& report, Duration since_command);
  // For the relay that sent `report`.
  void add_clearances(const wire::OrderReport& report, wire::OrderRequest& request) const;
  // What has come of it for a robot of the roll call. One that had no fault is `elsewhere`. One
  // whose fault may be later than the command has no `fault_age_us`.
  [[nodiscard]] Robot outcome(const Robot& reported) const;

 private:
  std::map<std::string, Robot> robots_;
};

}  // namespace leash::orders
