// Times, ids and velocities. All are integers, so every machine computes the same commands.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace leash {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// A time on this node's own clock, which never jumps. It means nothing on another node.
struct NodeClock {};
using Instant = std::chrono::time_point<NodeClock, Duration>;
inline constexpr Instant kNever = Instant::max();

// Counts periods of the motor loop from the robot's boot.
using Tick = std::int64_t;
inline constexpr Duration kTickPeriod = 20ms;
inline constexpr std::int32_t kTicksPerSecond = 1s / kTickPeriod;

enum class BootId : std::uint64_t {};         // Random at each start of a robot.
enum class Epoch : std::uint32_t {};          // Rises with each attachment in a boot; 0 is none.
enum class FrameNumber : std::uint64_t {};    // Rises with each frame in a boot, from 1.
enum class InstructionId : std::uint32_t {};  // Rises with each instruction in a boot; 0 is none.
enum class LinkId : std::uint64_t {};         // One secured session, never reused; 0 is none.

constexpr std::int64_t magnitude(std::int64_t speed) { return std::max(speed, -speed); }

struct Velocity {
  std::int32_t linear_um_s = 0;
  std::int32_t angular_urad_s = 0;

  friend constexpr bool operator==(Velocity, Velocity) = default;
};

}  // namespace leash
