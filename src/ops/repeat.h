// Work that goes on in the background.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "ops/http.h"

namespace leash::ops {

// Calls `work` now and then once a period, at a low priority, until the thread is destroyed.
inline std::jthread repeat(Duration period, std::function<void()> work) {
  return std::jthread([period, work = std::move(work)](const std::stop_token& stop) {
    ::setpriority(PRIO_PROCESS, ::gettid(), kWatchingNice);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any asleep;
    while (!stop.stop_requested()) {
      const auto next = std::chrono::steady_clock::now() + period;
      work();
      asleep.wait_until(lock, stop, next, [] { return false; });
    }
  });
}

}  // namespace leash::ops
