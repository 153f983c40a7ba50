// The peer's three programs on the simulator's machines, which suffer the scenario's faults.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>

#include "balancer.h"
#include "batcher.h"
#include "client.h"
#include "lab/sim/robot_machine.h"

namespace leash::peers {

class ClientMachine final : public sim::RobotMachine {
 public:
  ClientMachine(sim::Shard& shard, lab::NodeIndex index, const Settings& settings)
      : RobotMachine(shard, index), setup_{settings, shard.scenario, index, port_} {}

 private:
  wire::Network& open_network() override {
    return client_.emplace(setup_, shard_.records).network();
  }
  wire::Node& listener(wire::Node& control) override {
    client_->drive(control);
    return *client_;
  }

  Setup setup_;
  std::optional<Client> client_;
};

template <typename Program>
class ServiceMachine final : public sim::Machine {
 public:
  ServiceMachine(sim::Shard& shard, lab::NodeIndex index, const Settings& settings)
      : Machine(shard, index), setup_{settings, shard.scenario, index, port_} {}

  [[nodiscard]] std::uint32_t steered() const override {
    if constexpr (kBalances) return program_ ? program_->requests_under_way() : 0;
    return 0;
  }

 private:
  static constexpr bool kBalances = std::is_same_v<Program, Balancer>;

  void strike(lab::FaultKind kind) override {
    if (kind == lab::FaultKind::kKill && program_) program_->reset_connections();
    Machine::strike(kind);
  }
  void boot() override {
    if constexpr (kBalances) {
      drive(program_.emplace(setup_));
    } else {
      drive(program_.emplace(now(), setup_, shard_.records, random_));
    }
  }
  void halt() override { program_.reset(); }
  void drain() override { program_->drain(); }
  [[nodiscard]] bool drained() const override { return program_->drained(); }

  Setup setup_;
  std::optional<Program> program_;
};

inline std::unique_ptr<sim::Machine> make_machine(const Settings& settings, sim::Shard& shard,
                                                  lab::NodeIndex node) {
  switch (shard.scenario.nodes[node].role) {
    case wire::Role::kRobot:
      return std::make_unique<ClientMachine>(shard, node, settings);
    case wire::Role::kRelay:
      return std::make_unique<ServiceMachine<Balancer>>(shard, node, settings);
    default:
      return std::make_unique<ServiceMachine<Batcher>>(shard, node, settings);
  }
}

}  // namespace leash::peers
