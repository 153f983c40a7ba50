// The live page, and the watcher behind it.
#pragma once

#include "ops/http.h"
#include "ops/poller.h"

namespace leash::ops {

// Serves until the process is killed, at a low priority. It asks the relays once a second, however
// many browsers look.
[[noreturn]] void watch_for_ever(const Port& port, const Relays& relays);

}  // namespace leash::ops
