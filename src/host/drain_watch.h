// Ends a loop once its node has handed its work over.
#pragma once

#include <functional>
#include <utility>

#include "io/loop.h"

namespace leash::host {

class DrainWatch {
 public:
  DrainWatch(io::Loop& loop, std::function<bool()> drained)
      : loop_(loop), drained_(std::move(drained)), timer_(loop, [this] { watch(); }) {}

  void watch() {
    if (drained_()) {
      loop_.stop();
    } else {
      timer_.set(loop_.clock().now() + 10ms);
    }
  }

 private:
  io::Loop& loop_;
  std::function<bool()> drained_;
  io::Timer timer_;
};

}  // namespace leash::host
