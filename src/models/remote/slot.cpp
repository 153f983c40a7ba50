#include "models/remote/slot.h"

#include "models/inputs.h"
#include "models/output.h"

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
  call_ = Call{call.id, call.rows.front().observation, call.budget};
  called_.notify_one();
  return true;
}

void Slot::run(const std::stop_token& stop) {
  while (true) {
    const Result<> ended = open_client(config_, stop).and_then([&](const auto& client) {
      return warm_up(*client).and_then([&] { return serve(*client, stop); });
    });
    if (stop.stop_requested()) return;
    std::unique_lock lock(mutex_);
    connected_ = false;
    lock.unlock();
    events_.lost(ended.error());
    finish(tl::unexpected(ended.error()));
    lock.lock();
    called_.wait_for(lock, stop, kRetryAfter, [] { return false; });
  }
}

// The warm-up also shows that a model which was given up on has finished: it waits behind that
// work.
Result<> Slot::warm_up(Client& client) {
  return warm_up_inputs(config_)
      .and_then(
          [&](const Tensors& inputs) { return client.infer(inputs, config_.warm_up_timeout); })
      .and_then([&](const Reply& reply) { return read_output(config_, reply); })
      .map([&](const wire::ModelOutput& output) {
        std::unique_lock lock(mutex_);
        connected_ = true;
        lock.unlock();
        events_.ready(output.version().name());
      });
}

Result<> Slot::serve(Client& client, const std::stop_token& stop) {
  Result<> well;
  while (well && !stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const bool called =
        called_.wait_for(lock, stop, kProbeAfter, [&] { return call_.has_value(); });
    lock.unlock();
    well = called ? answer(client) : client.probe();
  }
  return well;
}

Result<> Slot::answer(Client& client) {
  const Result<Tensors> inputs = make_inputs(config_, call_->observation, call_->budget);
  if (!inputs) {
    finish(tl::unexpected(inputs.error()));
    return {};
  }
  return client.infer(*inputs, config_.timeout).map([&](const Reply& reply) {
    finish(read_output(config_, reply));
  });
}

void Slot::finish(Result<wire::ModelOutput> output) {
  std::unique_lock lock(mutex_);
  const std::optional<Call> call = std::exchange(call_, std::nullopt);
  lock.unlock();
  if (call) events_.done(call->id, std::move(output));
}

}  // namespace leash::models
