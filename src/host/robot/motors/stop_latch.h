// Carries a local stop to the tick thread, which would miss a press between two ticks.
#pragma once

#include <atomic>

namespace leash::host {

class StopLatch {
 public:
  // From any thread, or a signal handler.
  void set(bool stop) {
    held_ = stop;
    if (stop) pressed_ = true;
  }

  // True if it is held, or was pressed since the last call.
  bool take() { return pressed_.exchange(false) || held_; }
  [[nodiscard]] bool is_held() const { return held_; }

 private:
  std::atomic<bool> held_ = false;
  std::atomic<bool> pressed_ = false;
};

}  // namespace leash::host
