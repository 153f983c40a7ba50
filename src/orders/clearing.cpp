#include "orders/clearing.h"

#include <utility>

namespace leash::orders {

void Clearing::on_report(const wire::OrderReport& report, Duration since_command) {
  for (const Robot& word : report.robots()) {
    if (word.state() == Robot::UNHEARD) continue;
    const auto [entry, is_new] = robots_.try_emplace(word.name(), word);
    Robot& robot = entry->second;
    if (is_new) robot.clear_fault_age_us();
    if (word.fault() == robot.fault() && std::cmp_greater(word.fault_age_us(), since_command / 1us))
      robot.set_fault_age_us(word.fault_age_us());
    if (robot.state() != Robot::SLOWING || word.heard_us() < robot.heard_us()) continue;
    if (word.state() == Robot::OBEYS) robot.set_state(Robot::OBEYS);
    if (word.elsewhere()) robot.set_elsewhere(true);
  }
}

void Clearing::add_clearances(const wire::OrderReport& report, wire::OrderRequest& request) const {
  for (const Robot& word : report.robots()) {
    const Robot robot = outcome(word);
    if (word.state() != Robot::SLOWING || word.fault() != robot.fault() || robot.elsewhere() ||
        robot.fault_age_us() == 0)
      continue;
    wire::Clearance& clearance = *request.add_clearances();
    clearance.set_robot(word.name());
    clearance.set_fault(word.fault());
    clearance.set_heard_us(word.heard_us());
  }
}

Clearing::Robot Clearing::outcome(const Robot& reported) const {
  const auto found = robots_.find(reported.name());
  if (found == robots_.end()) return reported;
  Robot robot = found->second;
  if (robot.state() == Robot::OBEYS && robot.fault() == 0) robot.set_elsewhere(true);
  return robot;
}

}  // namespace leash::orders
