// Carries the speed limit that the robot's own software sets to the tick thread.
#pragma once

#include <atomic>
#include <cmath>
#include <cstdint>

#include "guard/limits.h"

namespace leash::host {

class SpeedLimit {
 public:
  // From any thread, or a signal handler. Infinity lifts it. What is not above zero, NaN included,
  // holds the robot still.
  void set(double m_s) {
    const double um_s = m_s > 0 ? std::round(m_s * 1e6) : 0;
    um_s_ = um_s < guard::kNoSpeedLimit ? static_cast<std::int32_t>(um_s) : guard::kNoSpeedLimit;
  }

  // For guard::Senses.
  [[nodiscard]] std::int32_t um_s() const { return um_s_; }

 private:
  std::atomic<std::int32_t> um_s_ = guard::kNoSpeedLimit;
};

}  // namespace leash::host
