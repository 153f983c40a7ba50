// The fake model as a server sees it: it sleeps, then answers. Every Instant is a reading of the
// server's Node::clock.
#pragma once

#include <cstdint>
#include <map>

#include "lab/scenario/scenario.h"
#include "lab/world/accelerator.h"
#include "lab/world/fake_policy.h"
#include "server/model.h"

namespace leash::lab {

class FakeModel final : public server::Model {
 public:
  // `scenario` must outlive it.
  FakeModel(const Scenario& scenario, NodeIndex server, std::uint64_t seed);

  void open(Instant now, server::ModelListener& listener) override;
  void start(Instant now, const server::ModelCall& call) override;
  void cancel(Instant now, server::CallId call) override;
  // As an adapter makes them up: a random state, under the warm-up's instruction.
  std::optional<wire::Observation> make_up_frame(std::size_t number) override;
  [[nodiscard]] server::TaskInputs task_inputs() const override {
    return {server::TaskInput::kInstruction};
  }

  // For whoever drives the model, never for the server: it would give away the drawn latency.
  // Read it again after every call.
  [[nodiscard]] Instant next_timer() const;
  void on_timer(Instant now);

 private:
  void suffer_faults(Duration time, server::ModelOutputs& outputs) const;

  const Scenario& scenario_;
  NodeIndex server_;
  const ServerGroup& group_;
  const SkewedClock& clock_;
  FakePolicy policy_;
  FakePolicy trial_policy_;  // Trials draw apart, so that they change no other call's draws.
  bool in_trial_ = false;    // The latest call is one.
  Accelerator accelerator_;
  server::ModelListener* listener_ = nullptr;
  Instant ready_at_ = kNever;
  std::string version_;  // That the listener last heard.
  std::map<server::CallId, server::ModelOutputs> outputs_;
};

}  // namespace leash::lab
