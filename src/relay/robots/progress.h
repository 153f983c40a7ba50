// When a robot passed each point of its last metre. Its count of metres and the true one differ by
// an unknown part of a metre, so a wait is kept only if it is kept from every point.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "guard/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

class Progress {
 public:
  void on_heartbeat(Instant now, const wire::Heartbeat& beat);
  // The next heartbeat says how long the robot has waited elsewhere.
  void forget(std::uint64_t boot) {
    if (boot_ == boot) boot_.reset();
  }

  // The longest that a metre will have taken, if the robot drives `coast_m` on the leases that it
  // has coming, and only then needs to start again and drive the rest at that speed.
  [[nodiscard]] double wait_s(Instant now, double coast_m, double speed_m_s) const;
  // How far it must have advanced to have surely passed one more true metre.
  [[nodiscard]] double next_metre_m() const {
    return static_cast<double>(point_ + 1) / kPoints + 1;
  }
  [[nodiscard]] bool under_way() const { return point_ > kPoints / 3; }

 private:
  static constexpr std::int64_t kPoints = 32;  // In a metre.

  std::array<Instant, kPoints + 1> passed_{};
  std::int64_t point_ = 0;  // The last that it passed.
  double advanced_m_ = 0;
  std::optional<std::uint64_t> boot_;
  std::uint32_t instruction_ = 0;
  std::optional<Instant> before_restart_;
};

}  // namespace leash::relay
