#include "models/remote/scout.h"

#include <algorithm>
#include <utility>

namespace leash::models {

using std::chrono::steady_clock;

Scout::Watch::Watch(Scout& scout, std::stop_source attempt) : scout_(scout) {
  const std::scoped_lock lock(scout_.mutex_);
  warm_up_ = scout_.silent_.insert(scout_.silent_.end(), {steady_clock::now(), std::move(attempt)});
  scout_.watched_.notify_one();
}

Scout::Watch::~Watch() {
  const std::scoped_lock lock(scout_.mutex_);
  scout_.silent_.erase(warm_up_);
}

Scout::Scout(const Config& config, Echoes& echoes)
    : config_(config),
      echoes_(echoes),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Scout::run(const std::stop_token& stop) {
  steady_clock::time_point asked;
  std::unique_lock lock(mutex_);
  while (watched_.wait(lock, stop, [&] { return !silent_.empty(); }) && !stop.stop_requested()) {
    const auto due = std::max(asked, silent_.front().began) + config_.timeout;
    if (steady_clock::now() < due) {
      watched_.wait_until(lock, stop, due, [] { return false; });
      continue;
    }
    asked = steady_clock::now();
    lock.unlock();
    const bool is_answered =
        Caller(config_, *make_client(config_, stop), echoes_).warm_up(config_.timeout).has_value();
    lock.lock();
    for (WarmUp& warm_up : silent_) {
      if (is_answered && warm_up.began < asked) warm_up.attempt.request_stop();
    }
  }
}

}  // namespace leash::models
