// One slot's thread. It connects, warms the model, runs one call at a time, and starts over
// whenever the connection can no longer be trusted.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "models/caller.h"
#include "models/remote/scout.h"
#include "server/model.h"

namespace leash::models {

class Slot {
 public:
  // Called on the slot's thread. A call that its connection took down is done after `lost`.
  struct Events {
    std::function<void(std::string version)> ready;
    std::function<void(Error why)> lost;
    std::function<void(server::CallId, server::ModelOutputs, Duration held)> done;
  };

  // `config`, `echoes`, `early` and `scout` must outlive the Slot.
  Slot(const Config& config, Echoes& echoes, EarlyInputs& early, Scout& scout, Events events);

  // False if the slot is not connected, or has a call already.
  bool try_start(const server::ModelCall& call);
  // Likewise, with the warm-up's frame. If that gets no answer, the slot starts over.
  bool try_check(server::CallId call);
  // Gives up the connection once its call is over, and goes on only if a new one can be made.
  void reconnect();

  struct State {
    Replica replica;
    bool is_busy = false;
    Duration way{};  // What its last call took outside the model. Zero: the model does not say.
  };
  // None while it is not connected.
  std::optional<State> state();

 private:
  struct Call {
    server::CallId id;
    std::vector<wire::Observation> rows;
    Duration timeout{};
    std::optional<Duration> budget;
    bool is_check = false;  // The slot's thread fills its one row in.
  };

  void run(const std::stop_token& stop);
  Result<> serve(Client& client, Caller& caller, const std::stop_source& attempt);
  Result<> make_call(Caller& caller);
  // Frees the slot for the next call, and ends the present one if there is one.
  void finish(const Result<server::ModelOutputs>& outputs, Duration held = {});

  const Config& config_;
  Echoes& echoes_;
  EarlyInputs& early_;
  Scout& scout_;
  Events events_;
  bool was_warm_ = false;
  std::mutex mutex_;
  std::condition_variable_any called_;
  bool connected_ = false;
  Replica replica_;
  Duration way_{};
  bool must_reconnect_ = false;
  std::optional<Call> call_;  // Once it is set, only the slot's thread touches what it holds.
  std::jthread thread_;
};

}  // namespace leash::models
