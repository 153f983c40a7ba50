// An operator's computer in the simulator. It gives one of the scenario's orders, and lifts it.
#pragma once

#include <optional>

#include "lab/sim/machine.h"
#include "orders/messenger.h"

namespace leash::sim {

class OperatorMachine final : public Machine {
 public:
  using Machine::Machine;

 private:
  void boot() override;
  void halt() override { messenger_.reset(); }
  void drain() override {}
  [[nodiscard]] bool drained() const override { return true; }
  void reschedule() override;

  [[nodiscard]] orders::Seeds seeds(const lab::Order& order) const;
  [[nodiscard]] wire::Signature signature() const;
  [[nodiscard]] wire::Order message_for(const lab::Order& order) const;
  void begin(orders::Errand errand);
  void lift();

  std::optional<orders::Messenger> messenger_;
  bool busy_ = false;
  Timer lift_timer_{*this, [this] { lift(); }};
};

}  // namespace leash::sim
