// The signals that every deployed node obeys.
#pragma once

#include <csignal>
#include <functional>
#include <utility>

#include "host/console.h"
#include "host/outlet.h"
#include "io/loop.h"

namespace leash::host {

// SIGTERM and SIGINT call `finish`, on the loop. SIGHUP calls `reload_keys` on another thread,
// since a large keyring or a slow disk would hold up the node's work. The loop must not run again
// once this is gone.
class Signals {
 public:
  Signals(io::Loop& loop, const std::function<void()>& finish,
          std::function<Result<>()> reload_keys)
      : loop_(loop), reload_keys_(std::move(reload_keys)) {
    loop.on_signal(SIGTERM, finish);
    loop.on_signal(SIGINT, finish);
    loop.on_signal(SIGHUP, [this] { reader_.offer([this] { reload(); }); });
    mask_reloads(SIG_UNBLOCK);
  }

  // Call it before the config is read. A SIGHUP then waits for a Signals, where it would end the
  // process.
  static void defer_reloads() { mask_reloads(SIG_BLOCK); }

 private:
  static void mask_reloads(int how) {
    sigset_t hang_up;
    sigemptyset(&hang_up);
    sigaddset(&hang_up, SIGHUP);
    pthread_sigmask(how, &hang_up, nullptr);
  }

  void reload() {
    const Result<> reloaded = reload_keys_();
    if (!reloaded) return warn("kept the old keys: " + reloaded.error().message);
    loop_.post([] { inform("reloaded the keys"); });  // Behind the call that puts them to use.
  }

  io::Loop& loop_;
  const std::function<Result<>()> reload_keys_;
  Outlet reader_{{}, "leash-keys"};
};

}  // namespace leash::host
