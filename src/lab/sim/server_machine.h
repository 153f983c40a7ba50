// A server and its fake models in the simulator.
#pragma once

#include <optional>

#include "lab/sim/machine.h"
#include "lab/world/dispatch.h"
#include "lab/world/pod.h"

namespace leash::sim {

class ServerMachine final : public Machine {
 public:
  using Machine::Machine;

 private:
  struct Process {
    explicit Process(ServerMachine& machine)
        : pod(machine.shard_.scenario, machine.index_, machine.shard_.records,
              [&](NodeIndex gpu) {
                return std::make_shared<lab::Gpu>(machine.shard_.scenario, gpu, machine.random_());
              }),
          server(machine.now(),
                 machine.with_orders(lab::server_options(
                     machine.shard_.scenario, machine.index_, machine.first_relays(),
                     [&](NodeIndex relay) { return machine.shard_.scenario.nodes[relay].name; })),
                 machine.port_, pod.models(), machine.random_()) {}

    lab::Pod pod;
    server::Server server;
  };

  server::Options with_orders(server::Options options) {
    options.orders = order_store();
    return options;
  }

  void boot() override { drive(process_.emplace(*this).server); }
  void halt() override { process_.reset(); }
  void drain() override { process_->server.drain(now()); }
  [[nodiscard]] bool drained() const override { return process_->server.drained(); }
  void reschedule() override {
    Machine::reschedule();
    model_timer_.set(process_->pod.next_timer());
  }

  std::optional<Process> process_;
  Timer model_timer_{*this, [this] { process_->pod.on_timer(now()); }};
};

}  // namespace leash::sim
