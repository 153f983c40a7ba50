// For a note that could not be written. A disk that is full now may have room before the next
// start.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "base/result.h"
#include "units/units.h"

namespace leash::io {

// Calls `write` once a second, until it succeeds or the thread is dropped.
inline std::jthread keep_trying(std::function<Result<>()> write) {
  return std::jthread([write = std::move(write)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, 1s, [&] { return stop.stop_requested(); })) {
      if (write()) return;
    }
  });
}

}  // namespace leash::io
