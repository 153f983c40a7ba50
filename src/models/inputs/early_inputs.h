// Decodes the rows that wait for a slot, so that the model need not idle while that is done. A
// pod's GPUs share one, since any of them may get the row. See journal/real-gpu.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "models/inputs/inputs.h"

namespace leash::models {

// Any thread may call it.
class EarlyInputs {
 public:
  // For so many slots, on all GPUs together. It forgets the oldest rows beyond two calls for each.
  EarlyInputs(Config config, std::size_t slots);

  // It never waits for the decoding.
  void prepare(const wire::Observation& observation);
  // What make_inputs() gives for just those bytes, if that has begun.
  std::optional<Result<Tensors>> take(const wire::Observation& observation);

 private:
  struct Row {
    std::string observation;
    std::future<Result<Tensors>> inputs;  // Valid once a thread has taken the row up.
  };

  void run(const std::stop_token& stop);

  const Config config_;
  const std::size_t most_rows_;
  std::mutex mutex_;
  std::condition_variable_any came_;
  std::deque<Row> rows_;  // Oldest first, as they are decoded.
  std::vector<std::jthread> threads_;
};

}  // namespace leash::models
