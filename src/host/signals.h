// The signals that every deployed node obeys.
#pragma once

#include <sys/stat.h>

#include <csignal>
#include <filesystem>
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

  // From now on a change to that file counts as a SIGHUP. A container gets no signal when a mounted
  // secret is renewed.
  void watch(std::filesystem::path file) {
    watch(std::move(file), [this] { reload(); });
    has_changed();
  }
  // Or it calls `on_change` instead, on the other thread, and once at the start.
  void watch(std::filesystem::path file, std::function<void()> on_change) {
    watched_ = std::move(file);
    on_change_ = std::move(on_change);
    looking_.set(loop_.clock().now() + kLookPeriod);
  }

  // Call it before the config is read. A SIGHUP then waits for a Signals, where it would end the
  // process.
  static void defer_reloads() { mask_reloads(SIG_BLOCK); }

 private:
  static constexpr Duration kLookPeriod = 250ms;

  bool has_changed() {
    // Its mode and owner count too, since those may be why it was refused.
    struct stat status {};
    stat(watched_.c_str(), &status);
    const std::pair changed(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
    return std::exchange(changed_, changed) != changed;
  }

  void look() {
    reader_.offer([this] {
      if (has_changed()) on_change_();
    });
    looking_.set(loop_.clock().now() + kLookPeriod);
  }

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
  std::filesystem::path watched_;
  std::function<void()> on_change_;
  std::pair<std::time_t, decltype(timespec::tv_nsec)> changed_;
  io::Timer looking_{loop_, [this] { look(); }};
  Outlet reader_{{}, "leash-keys"};
};

}  // namespace leash::host
