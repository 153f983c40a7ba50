#include "lab/sim/server_machine.h"

namespace leash::sim {

ServerMachine::Process::Process(ServerMachine& machine)
    : model(machine.shard_.scenario, machine.index_, machine.random_()),
      recorded(machine.shard_.scenario, machine.index_, model, machine.shard_.records),
      server(machine.now(),
             {.name = machine.node_.name,
              .relays = machine.first_relays(),
              .slots = machine.shard_.scenario.server_group(machine.index_).slots,
              .max_batch = machine.shard_.scenario.server_group(machine.index_).batch},
             machine.port_, recorded, machine.random_()) {}

void ServerMachine::boot() {
  process_ = std::make_unique<Process>(*this);
  drive(process_->server);
}

void ServerMachine::reschedule() {
  Machine::reschedule();
  model_timer_.set(process_->model.next_timer());
}

}  // namespace leash::sim
