// The signals that every deployed node obeys.
#pragma once

#include <csignal>
#include <functional>

#include "host/console.h"
#include "io/loop.h"

namespace leash::host {

// SIGTERM and SIGINT call `finish`. SIGHUP calls `reload_keys`.
inline void obey_signals(io::Loop& loop, const std::function<void()>& finish,
                         const std::function<Result<>()>& reload_keys) {
  loop.on_signal(SIGTERM, finish);
  loop.on_signal(SIGINT, finish);
  loop.on_signal(SIGHUP, [reload_keys] {
    if (const Result<> reloaded = reload_keys()) {
      inform("reloaded the keys");
    } else {
      warn("kept the old keys: " + reloaded.error().message);
    }
  });
}

}  // namespace leash::host
