// Decodes the rows of calls that wait for a slot, so that the model need not idle while that is
// done. See journal/real-gpu.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "models/inputs/inputs.h"

namespace leash::models {

// Any thread may call it, and none waits for the decoding.
class EarlyInputs {
 public:
  // `config` must outlive it. Beyond `most_rows`, the oldest are forgotten.
  EarlyInputs(const Config& config, std::size_t most_rows);

  void prepare(const wire::Observation& observation);
  // What make_inputs() gives for just those bytes, if it is ready.
  std::optional<Result<Tensors>> take(const wire::Observation& observation);

 private:
  struct Row {
    std::string observation;
    std::optional<Result<Tensors>> inputs;
  };

  void run(const std::stop_token& stop);

  const Config& config_;
  const std::size_t most_rows_;
  std::mutex mutex_;
  std::condition_variable_any came_;
  std::deque<std::shared_ptr<Row>> rows_;  // Oldest first, as they are decoded.
  std::jthread thread_;
};

}  // namespace leash::models
