#include "models/remote/slot.h"

#include "base/try.h"
#include "io/clock.h"
#include "models/inputs/inputs.h"

namespace leash::models {
namespace {

constexpr Duration kRetryAfter = 250ms;
constexpr int kMostBusyWaits = 8;
// Shorter than the time for which HTTP servers keep an idle connection.
constexpr Duration kProbeAfter = 1s;

}  // namespace

Slot::Slot(const Config& config, Echoes& echoes, EarlyInputs& early, Scout& scout, Events events)
    : config_(config),
      echoes_(echoes),
      early_(early),
      scout_(scout),
      events_(std::move(events)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

bool Slot::try_start(const server::ModelCall& call) {
  const std::scoped_lock lock(mutex_);
  if (!connected_ || call_) return false;
  call_ = Call{.id = call.id,
               .timeout = call.may_compile ? config_.warm_up_timeout : config_.timeout,
               .budget = call.may_compile ? std::nullopt : std::optional(call.budget)};
  for (const server::ModelRow& row : call.rows) call_->rows.push_back(row.observation);
  called_.notify_one();
  return true;
}

bool Slot::try_check(server::CallId call) {
  const std::scoped_lock lock(mutex_);
  if (!connected_ || call_) return false;
  call_ =
      Call{.id = call, .rows = {wire::Observation()}, .timeout = config_.timeout, .is_check = true};
  called_.notify_one();
  return true;
}

void Slot::reconnect() {
  const std::scoped_lock lock(mutex_);
  must_reconnect_ = true;
  called_.notify_one();
}

std::optional<Slot::State> Slot::state() {
  const std::scoped_lock lock(mutex_);
  if (!connected_) return std::nullopt;
  return State{replica_, call_.has_value(), way_};
}

void Slot::run(const std::stop_token& stop) {
  // Under a rate limit, a probe or a quick retry would take the turn of a call that is of use.
  for (int busy = 0;;) {
    std::stop_source attempt;
    const std::stop_callback pass_on(stop, [&] { attempt.request_stop(); });
    std::unique_ptr<Client> client = make_client(config_, attempt.get_token());
    Caller caller(config_, *client, echoes_, &early_);
    const Result<> ended = (busy > 0 ? Result<>() : client->probe()).and_then([&] {
      return serve(*client, caller, attempt);
    });
    busy = caller.was_busy() ? std::min(busy + 1, kMostBusyWaits) : 0;
    client.reset();
    if (stop.stop_requested()) return;
    std::unique_lock lock(mutex_);
    const bool was_connected = std::exchange(connected_, false);
    lock.unlock();
    events_.lost(ended.error());
    finish(tl::unexpected(ended.error()));
    lock.lock();
    if (!was_connected)
      called_.wait_for(lock, stop, kRetryAfter * std::max(1, busy), [] { return false; });
  }
}

Result<> Slot::serve(Client& client, Caller& caller, const std::stop_source& attempt) {
  std::optional<Scout::Watch> watch;
  if (was_warm_) watch.emplace(scout_, attempt);
  // This also shows that a model which was given up on has finished: it waits behind that work.
  const Result<Caller::WarmUp> warm = caller.warm_up();
  watch.reset();
  if (attempt.stop_requested()) return fail("it lost a warm-up, and answered a later one");
  if (!warm) return tl::unexpected(warm.error());
  was_warm_ = true;
  TRY(client.prepare());
  std::unique_lock lock(mutex_);
  connected_ = true;
  replica_ = client.replica();
  lock.unlock();
  events_.ready(warm->output.version().name());
  Result<> well;
  while (well && !attempt.stop_requested()) {
    lock.lock();
    replica_ = client.replica();
    called_.wait_for(lock, attempt.get_token(), kProbeAfter,
                     [&] { return call_ || must_reconnect_; });
    const bool called = call_.has_value();
    if (std::exchange(must_reconnect_, false)) client.hang_up();
    lock.unlock();
    well = called ? make_call(caller).and_then([&] { return client.prepare(); }) : client.probe();
  }
  return well;
}

Result<> Slot::make_call(Caller& caller) {
  if (call_->is_check) call_->rows = {sample_observation(config_)};
  const Instant began = io::system_clock().now();
  const server::ModelOutputs outputs =
      TRY(caller.answer(call_->rows, call_->timeout, call_->budget));
  if (call_->is_check && !outputs.front()) return tl::unexpected<Error>(outputs.front().error());
  {
    const std::scoped_lock lock(mutex_);
    const Duration way = io::system_clock().now() - began - caller.served();
    way_ = caller.served() > 0us ? std::max(way, 0us) : 0us;
  }
  finish(outputs, caller.held());
  return {};
}

void Slot::finish(const Result<server::ModelOutputs>& outputs, Duration held) {
  std::unique_lock lock(mutex_);
  const std::optional<Call> call = std::exchange(call_, std::nullopt);
  lock.unlock();
  if (!call) return;
  if (outputs) return events_.done(call->id, *outputs, held);
  server::Failure failure(outputs.error());
  failure.lost = true;
  events_.done(call->id, {call->rows.size(), tl::unexpected(failure)}, held);
}

}  // namespace leash::models
