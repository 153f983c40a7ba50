// Posts a setter's work to a loop, so that a caller that never pauses piles nothing up.
#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "io/loop.h"

namespace leash::io {

// Any thread may use it. The loop must not run once it is gone.
class Newest {
 public:
  explicit Newest(Loop& loop) : loop_(loop) {}

  // `work` takes the place of any that still waits.
  void post(std::function<void()> work) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(waiting_, std::move(work))) return;
    loop_.post([this] { take()(); });
  }

 private:
  std::function<void()> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(waiting_, {});
  }

  Loop& loop_;
  std::mutex mutex_;
  std::function<void()> waiting_;
};

}  // namespace leash::io
