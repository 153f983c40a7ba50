#include "io/net/lookup.h"

#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

namespace leash::io {

struct Lookup::State {
  std::mutex mutex;
  Callback callback;  // Empty once the answer is not wanted.
};

// getaddrinfo() cannot be interrupted. With a thread for each call, a silent name server holds up
// neither other names nor the process's exit.
Lookup::Lookup(std::string target, Callback callback) : state_(std::make_shared<State>()) {
  state_->callback = std::move(callback);
  try {
    std::thread([state = state_, target = std::move(target)] {
      const Answer answer = resolve_addresses(target);
      const std::lock_guard lock(state->mutex);
      if (state->callback) state->callback(answer);
    }).detach();
  } catch (const std::system_error& error) {
    state_->callback(fail("cannot start a thread to look a name up: {}", error.what()));
  }
}

Lookup::~Lookup() {
  const std::lock_guard lock(state_->mutex);
  state_->callback = nullptr;
}

}  // namespace leash::io
