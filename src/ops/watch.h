// The live page, and the watcher behind it.
#pragma once

#include <memory>

#include "ops/http.h"
#include "ops/poller.h"

namespace leash::ops {

// Asks the relays once a second, however many browsers look, from construction to destruction.
class Watch {
 public:
  Watch(const Port& port, Relays relays);
  ~Watch();

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Serves until the process is killed, at a low priority.
[[noreturn]] void watch_for_ever(const Port& port, Relays relays);

}  // namespace leash::ops
