// One slot's thread. It connects, warms the model, runs one call at a time, and starts over
// whenever the connection can no longer be trusted.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "models/caller.h"
#include "server/model.h"

namespace leash::models {

// Whether a model may be given batches. The first slot to warm up finds out for all.
class BatchPermit {
 public:
  Result<> settle(Caller& caller, std::size_t max_batch);
  [[nodiscard]] bool is_granted() const { return granted_; }
  // The model may be another when it is back.
  void forget() { settled_ = false; }

 private:
  std::mutex settling_;
  std::atomic<bool> settled_ = false;
  std::atomic<bool> granted_ = false;
};

class Slot {
 public:
  // Called on the slot's thread. A call that its connection took down is done after `lost`.
  struct Events {
    std::function<void(std::string version)> ready;
    std::function<void(Error why)> lost;
    std::function<void(server::CallId, server::ModelOutputs)> done;
  };

  // `config` and `permit` must outlive the Slot.
  Slot(const Config& config, BatchPermit& permit, Events events);

  // False if the slot is not connected, or has a call already.
  bool try_start(const server::ModelCall& call);
  // Gives up the connection once its call is over, and goes on only if a new one can be made.
  void reconnect();

 private:
  struct Call {
    server::CallId id;
    std::vector<Row> rows;
    Duration budget;
    bool trial;
  };

  void run(const std::stop_token& stop);
  Result<> warm_up(Caller& caller);
  Result<> serve(Client& client, Caller& caller, const std::stop_token& stop);
  Result<server::ModelOutputs> answer(Caller& caller) const;
  // Frees the slot for the next call, and ends the present one if there is one.
  void finish(const Result<server::ModelOutputs>& outputs);

  const Config& config_;
  BatchPermit& permit_;
  Events events_;
  std::mutex mutex_;
  std::condition_variable_any called_;
  bool connected_ = false;
  bool must_reconnect_ = false;
  std::optional<Call> call_;  // Once it is set, only the slot's thread touches what it holds.
  std::jthread thread_;
};

}  // namespace leash::models
