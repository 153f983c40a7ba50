#include "models/remote/slot.h"

namespace leash::models {
namespace {

constexpr Duration kRetryAfter = 250ms;
// Shorter than the time for which HTTP servers keep an idle connection.
constexpr Duration kProbeAfter = 1s;

}  // namespace

Slot::Slot(const Config& config, Events events)
    : config_(config),
      events_(std::move(events)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

bool Slot::try_start(const server::ModelCall& call) {
  const std::scoped_lock lock(mutex_);
  if (!connected_ || call_) return false;
  call_ = Call{.id = call.id, .budget = call.trial ? std::nullopt : std::optional(call.budget)};
  for (const server::ModelRow& row : call.rows) call_->rows.push_back(row.observation);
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
    std::unique_ptr<Client> client = make_client(config_, stop);
    const Result<> ended = client->probe().and_then([&] { return serve(*client, stop); });
    client.reset();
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

Result<> Slot::serve(Client& client, const std::stop_token& stop) {
  Caller caller(config_, client);
  // This also shows that a model which was given up on has finished: it waits behind that work.
  const Result<Caller::WarmUp> warm = caller.warm_up();
  if (!warm) return tl::unexpected(warm.error());
  std::unique_lock lock(mutex_);
  connected_ = true;
  lock.unlock();
  events_.ready(warm->output.version().name());
  Result<> well;
  while (well && !stop.stop_requested()) {
    lock.lock();
    called_.wait_for(lock, stop, kProbeAfter, [&] { return call_ || must_reconnect_; });
    const bool called = call_.has_value();
    if (std::exchange(must_reconnect_, false)) client.hang_up();
    lock.unlock();
    well = called ? caller.answer(call_->rows, call_->budget).map([&](const auto& outputs) {
      finish(outputs);
    })
                  : client.probe();
  }
  return well;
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
