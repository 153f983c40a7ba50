// A person at a desk in the simulator, who takes one robot over, holds the stick, and hands it
// back.
#pragma once

#include <optional>

#include "desk/desk.h"
#include "lab/sim/machine.h"

namespace leash::sim {

class PersonMachine final : public Machine {
 public:
  using Machine::Machine;

 private:
  void boot() override;
  void halt() override { desk_.reset(); }
  void drain() override {}
  [[nodiscard]] bool drained() const override { return true; }

  void think();
  void record(records::Takeover::Event event);

  const lab::PersonGroup& group_ = shard_.scenario.persons[node_.group];
  const NodeIndex robot_index_ = group_.target.first + (index_ - group_.nodes.first);
  const std::string& robot_ = shard_.scenario.nodes[robot_index_].name;
  std::optional<desk::Desk> desk_;
  bool was_confirmed_ = false;  // In this boot. It does not take back what was taken from it.
  Timer think_timer_{*this, [this] { think(); }};
};

}  // namespace leash::sim
