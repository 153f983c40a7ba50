#include "models/inputs/early_inputs.h"

#include <algorithm>
#include <utility>

namespace leash::models {
namespace {

constexpr std::size_t kMostEarlyRows = 128;
// A slot takes about 50 rows a second, and a thread decodes several hundred.
constexpr std::size_t kSlotsOfADecoder = 3;

}  // namespace

EarlyInputs::EarlyInputs(Config config, std::size_t slots)
    : config_(std::move(config)),
      most_rows_(std::min(2 * slots * config_.max_batch, kMostEarlyRows)) {
  while (threads_.size() * kSlotsOfADecoder < slots) {
    threads_.emplace_back([this](const std::stop_token& stop) { run(stop); });
  }
}

void EarlyInputs::prepare(const wire::Observation& observation) {
  if (!config_.budget.name.empty()) return;  // That input is known only as the call starts.
  Row row{observation.SerializeAsString()};
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(rows_, row.observation, &Row::observation) > 0) return;
  rows_.push_back(std::move(row));
  if (rows_.size() > most_rows_) rows_.pop_front();
  came_.notify_one();
}

std::optional<Result<Tensors>> EarlyInputs::take(const wire::Observation& observation) {
  const std::string bytes = observation.SerializeAsString();
  std::unique_lock lock(mutex_);
  const auto row = std::ranges::find(rows_, bytes, &Row::observation);
  if (row == rows_.end()) return std::nullopt;
  std::future<Result<Tensors>> inputs = std::move(row->inputs);
  rows_.erase(row);
  lock.unlock();
  return inputs.valid() ? std::optional(inputs.get()) : std::nullopt;
}

void EarlyInputs::run(const std::stop_token& stop) {
  const auto is_due = [](const Row& row) { return !row.inputs.valid(); };
  std::unique_lock lock(mutex_);
  while (came_.wait(lock, stop, [&] { return std::ranges::any_of(rows_, is_due); })) {
    Row& row = *std::ranges::find_if(rows_, is_due);
    wire::Observation observation;
    observation.ParseFromString(row.observation);
    std::promise<Result<Tensors>> inputs;
    row.inputs = inputs.get_future();
    lock.unlock();
    inputs.set_value(make_inputs(config_, observation, {}));
    lock.lock();
  }
}

}  // namespace leash::models
