#include "log/velocities.h"

#include <algorithm>
#include <cstdint>

namespace leash::log {
namespace {

// One axis. The arithmetic wraps, so no stored value can overflow it.
class Trend {
 public:
  std::int32_t difference_to(std::int32_t value) {
    const auto difference = static_cast<std::int32_t>(value - value_ - slope_);
    advance(difference);
    return difference;
  }

  std::int32_t advance(std::int32_t difference) {
    slope_ += difference;
    value_ += slope_;
    return static_cast<std::int32_t>(value_);
  }

 private:
  std::uint32_t value_ = 0;
  std::uint32_t slope_ = 0;
};

}  // namespace

Velocities pack(std::span<const Velocity> velocities) {
  Velocities packed;
  packed.mutable_linear_um_s()->Reserve(static_cast<int>(velocities.size()));
  packed.mutable_angular_urad_s()->Reserve(static_cast<int>(velocities.size()));
  Trend linear;
  Trend angular;
  for (const Velocity velocity : velocities) {
    packed.add_linear_um_s(linear.difference_to(velocity.linear_um_s));
    packed.add_angular_urad_s(angular.difference_to(velocity.angular_urad_s));
  }
  return packed;
}

std::vector<Velocity> unpack(const Velocities& packed) {
  std::vector<Velocity> velocities(
      std::min(packed.linear_um_s_size(), packed.angular_urad_s_size()));
  Trend linear;
  Trend angular;
  for (int i = 0; Velocity & velocity : velocities) {
    velocity = {linear.advance(packed.linear_um_s(i)), angular.advance(packed.angular_urad_s(i))};
    ++i;
  }
  return velocities;
}

}  // namespace leash::log
