// A server and its fake model in the simulator.
#pragma once

#include <memory>

#include "lab/sim/machine.h"
#include "lab/world/fake_model.h"
#include "lab/world/recorded_model.h"
#include "server/server.h"

namespace leash::sim {

class ServerMachine final : public Machine {
 public:
  using Machine::Machine;

 private:
  struct Process {
    explicit Process(ServerMachine& machine);

    lab::FakeModel model;
    lab::RecordedModel recorded;
    server::Server server;
  };

  void boot() override;
  void halt() override { process_.reset(); }
  void drain() override { process_->server.drain(now()); }
  [[nodiscard]] bool drained() const override { return process_->server.drained(); }
  void reschedule() override;

  std::unique_ptr<Process> process_;
  Timer model_timer_{*this, [this] { process_->model.on_timer(now()); }};
};

}  // namespace leash::sim
