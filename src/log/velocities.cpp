#include "log/velocities.h"

#include <algorithm>
#include <cstdint>

namespace leash::log {
namespace {

// These wrap, so no stored value can overflow them.
Velocity plus(Velocity a, Velocity b, std::int64_t sign = 1) {
  return {static_cast<std::int32_t>(a.linear_um_s + sign * b.linear_um_s),
          static_cast<std::int32_t>(a.angular_urad_s + sign * b.angular_urad_s)};
}
Velocity minus(Velocity a, Velocity b) { return plus(a, b, -1); }

}  // namespace

Velocities pack(std::span<const Velocity> velocities) {
  Velocities packed;
  packed.mutable_linear_um_s()->Reserve(static_cast<int>(velocities.size()));
  packed.mutable_angular_urad_s()->Reserve(static_cast<int>(velocities.size()));
  Velocity last, slope;
  for (const Velocity velocity : velocities) {
    const Velocity difference = minus(velocity, plus(last, slope));
    packed.add_linear_um_s(difference.linear_um_s);
    packed.add_angular_urad_s(difference.angular_urad_s);
    slope = plus(slope, difference);
    last = velocity;
  }
  return packed;
}

std::vector<Velocity> unpack(const Velocities& packed) {
  const int count = std::min(packed.linear_um_s_size(), packed.angular_urad_s_size());
  std::vector<Velocity> velocities(count);
  Velocity last, slope;
  for (int i = 0; i < count; ++i) {
    slope = plus(slope, {packed.linear_um_s(i), packed.angular_urad_s(i)});
    velocities[i] = last = plus(last, slope);
  }
  return velocities;
}

}  // namespace leash::log
