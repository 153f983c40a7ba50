#include "io/net/lookup.h"

#include <mutex>
#include <thread>
#include <utility>

namespace leash::io {

struct Lookup::State {
  Callback callback;
  std::mutex mutex;
  Loop* loop = nullptr;  // Null once the answer is not wanted. Only the loop's thread writes it.
};

// getaddrinfo() cannot be interrupted. With a thread for each call, a silent name server holds up
// neither other names nor the process's exit.
Lookup::Lookup(Loop& loop, std::string address, Callback callback)
    : state_(std::make_shared<State>()) {
  state_->callback = std::move(callback);
  state_->loop = &loop;
  std::thread([state = state_, address = std::move(address)] {
    Result<std::vector<Address>> found = resolve_addresses(address);
    const std::lock_guard lock(state->mutex);
    if (state->loop == nullptr) return;
    state->loop->post([state, found = std::move(found)] {
      if (state->loop != nullptr) state->callback(found);
    });
  }).detach();
}

Lookup::~Lookup() {
  const std::lock_guard lock(state_->mutex);
  state_->loop = nullptr;
}

}  // namespace leash::io
