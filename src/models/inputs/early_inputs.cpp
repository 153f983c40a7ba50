#include "models/inputs/early_inputs.h"

#include <algorithm>
#include <utility>

namespace leash::models {

EarlyInputs::EarlyInputs(const Config& config, std::size_t most_rows)
    : config_(config),
      most_rows_(most_rows),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void EarlyInputs::prepare(const wire::Observation& observation) {
  if (!config_.budget.name.empty()) return;  // That input is known only as the call starts.
  auto row = std::make_shared<Row>(Row{observation.SerializeAsString()});
  const std::scoped_lock lock(mutex_);
  rows_.push_back(std::move(row));
  if (rows_.size() > most_rows_) rows_.pop_front();
  came_.notify_one();
}

std::optional<Result<Tensors>> EarlyInputs::take(const wire::Observation& observation) {
  const std::string bytes = observation.SerializeAsString();
  const std::scoped_lock lock(mutex_);
  const auto row = std::ranges::find(rows_, bytes, &Row::observation);
  if (row == rows_.end()) return std::nullopt;
  std::optional<Result<Tensors>> inputs = std::move((*row)->inputs);
  rows_.erase(row);
  return inputs;
}

void EarlyInputs::run(const std::stop_token& stop) {
  const auto is_due = [](const std::shared_ptr<Row>& row) { return !row->inputs; };
  std::unique_lock lock(mutex_);
  while (came_.wait(lock, stop, [&] { return std::ranges::any_of(rows_, is_due); })) {
    const std::shared_ptr<Row> row = *std::ranges::find_if(rows_, is_due);
    lock.unlock();
    wire::Observation observation;
    observation.ParseFromString(row->observation);
    Result<Tensors> inputs = make_inputs(config_, observation, {});
    lock.lock();
    row->inputs = std::move(inputs);
  }
}

}  // namespace leash::models
