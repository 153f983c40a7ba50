#include "models/remote/slot.h"

#include <spdlog/spdlog.h>

#include "models/row_order.h"

namespace leash::models {
namespace {

constexpr Duration kRetryAfter = 250ms;
// Shorter than the time for which HTTP servers keep an idle connection.
constexpr Duration kProbeAfter = 1s;

}  // namespace

Result<> BatchPermit::settle(Caller& caller, std::size_t max_batch) {
  // The fewest that a reversal, a rotation and a sort all change. Each row costs a call.
  constexpr std::size_t kRows = 3;
  const std::scoped_lock lock(settling_);
  if (settled_ || max_batch == 1) return {};
  return test_row_order(caller, std::min(kRows, max_batch)).map([&](const RowOrder& order) {
    granted_ = order.verdict != RowOrder::kWrong;
    settled_ = true;
    if (!granted_) spdlog::error("{}, so it gets one frame in each call", order.account);
    if (order.verdict == RowOrder::kDeclined) spdlog::warn("{}", order.account);
  });
}

Slot::Slot(const Config& config, BatchPermit& permit, Events events)
    : config_(config),
      permit_(permit),
      events_(std::move(events)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

bool Slot::try_start(const server::ModelCall& call) {
  const std::scoped_lock lock(mutex_);
  if (!connected_ || call_) return false;
  call_ = Call{.id = call.id, .budget = call.budget, .trial = call.trial};
  for (const server::ModelRow& row : call.rows) {
    call_->rows.push_back({std::string(row.robot), row.observation});
  }
  called_.notify_one();
  return true;
}

void Slot::reconnect() {
  const std::scoped_lock lock(mutex_);
  must_reconnect_ = true;
  called_.notify_one();
}

void Slot::run(const std::stop_token& stop) {
  while (true) {
    const Result<> ended = open_client(config_, stop).and_then([&](const auto& client) {
      Caller caller(config_, *client);
      return warm_up(caller).and_then([&] { return serve(*client, caller, stop); });
    });
    if (stop.stop_requested()) return;
    std::unique_lock lock(mutex_);
    const bool was_connected = std::exchange(connected_, false);
    lock.unlock();
    events_.lost(ended.error());
    finish(tl::unexpected(ended.error()));
    lock.lock();
    if (!was_connected) called_.wait_for(lock, stop, kRetryAfter, [] { return false; });
  }
}

// The warm-up also shows that a model which was given up on has finished: it waits behind that
// work.
Result<> Slot::warm_up(Caller& caller) {
  return caller.warm_up().and_then([&](const Caller::WarmUp& warm) {
    return permit_.settle(caller, config_.max_batch).map([&] {
      std::unique_lock lock(mutex_);
      connected_ = true;
      lock.unlock();
      events_.ready(warm.output.version().name());
    });
  });
}

Result<> Slot::serve(Client& client, Caller& caller, const std::stop_token& stop) {
  Result<> well;
  while (well && !stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    called_.wait_for(lock, stop, kProbeAfter, [&] { return call_ || must_reconnect_; });
    const bool called = call_.has_value();
    if (std::exchange(must_reconnect_, false)) client.hang_up();
    lock.unlock();
    well =
        called ? answer(caller).map([&](const auto& outputs) { finish(outputs); }) : client.probe();
  }
  return well;
}

Result<server::ModelOutputs> Slot::answer(Caller& caller) const {
  const std::size_t rows = call_->rows.size();
  if (rows > (permit_.is_granted() ? config_.max_batch : 1)) {
    return server::ModelOutputs(rows, fail("the model cannot be given {} rows in a call", rows));
  }
  if (call_->trial) return caller.answer_samples(std::vector<std::size_t>(rows, 0));
  return caller.answer(call_->rows, call_->budget);
}

void Slot::finish(const Result<server::ModelOutputs>& outputs) {
  std::unique_lock lock(mutex_);
  const std::optional<Call> call = std::exchange(call_, std::nullopt);
  lock.unlock();
  if (!call) return;
  events_.done(call->id,
               outputs ? *outputs
                       : server::ModelOutputs(call->rows.size(), tl::unexpected(outputs.error())));
}

}  // namespace leash::models
