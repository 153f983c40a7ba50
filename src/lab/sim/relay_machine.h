// A relay in the simulator.
#pragma once

#include <optional>

#include "lab/sim/machine.h"
#include "relay/relay.h"

namespace leash::sim {

class RelayMachine final : public Machine {
 public:
  using Machine::Machine;

 private:
  void boot() override;
  void halt() override { relay_.reset(); }
  void drain() override { relay_->drain(now()); }
  [[nodiscard]] bool drained() const override { return relay_->drained(); }

  std::optional<relay::Relay> relay_;
};

}  // namespace leash::sim
