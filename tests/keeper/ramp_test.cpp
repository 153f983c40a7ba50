// The speeds that a keeper gives its motors between commands.
#include <gtest/gtest.h>

#include <random>

#include "guard/limiter.h"
#include "keeper/link.h"

namespace leash::keeper {
namespace {

bool tell(leash_keeper& keeper, std::uint32_t now, Velocity velocity) {
  Frame frame;
  std::uint8_t* at = leash_open(frame.bytes.data(), LEASH_COMMAND);
  for (const std::uint32_t field : {keeper.boot, 1U, now}) leash_put(&at, field, 4);
  leash_put(&at, static_cast<std::uint32_t>(velocity.linear_um_s), 4);
  leash_put(&at, static_cast<std::uint32_t>(velocity.angular_urad_s), 4);
  leash_put(&at, now, 6);
  leash_put(&at, 25'000, 2);
  frame.size = leash_seal(frame.bytes.data(), at);
  return std::ranges::any_of(
      frame.view(), [&](std::uint8_t byte) { return leash_keeper_receive(&keeper, now, byte); });
}

// The most by which the motors' turn rate passes what a radius of 2 m allows at their speed.
std::int32_t most_excess_urad_s(bool reverses) {
  guard::Limits limits;
  limits.min_radius_um = 2'000'000;
  const leash_limits own = limits_for(limits, 10'000);
  leash_keeper keeper;
  leash_keeper_start(&keeper, &own, 7, 0);
  std::mt19937 dice(keeper.boot);
  Velocity wanted;
  Velocity told;
  std::int32_t most_turn = 0;
  std::int32_t excess = 0;
  for (std::uint32_t now = 0; now < 300'000'000; now += 1000) {
    if (now % 400'000 == 0) {
      const auto speed =
          static_cast<std::int32_t>(800'000 - dice() % (reverses ? 11 : 6) * 160'000);
      wanted = {speed, speed / 4 * (static_cast<std::int32_t>(dice() % 5) - 2)};
    }
    if (now % 20'000 == 0) {
      told = guard::step_within_radius(limits, told, wanted);
      const bool is_lost = dice() % 10 == 0;
      EXPECT_TRUE(is_lost || tell(keeper, now, told));
    }
    const leash_speeds speeds = leash_keeper_step(&keeper, now);
    excess = std::max(excess, std::abs(speeds.angular) - std::abs(speeds.linear) / 2);
    most_turn = std::max(most_turn, speeds.angular);
  }
  EXPECT_EQ(most_turn, 400'000);
  return excess;
}

TEST(Ramp, NeverTurnsTighterThanItsCommandsDo) { EXPECT_LE(most_excess_urad_s(false), 5); }

// One command is forward and the next backward, and both turn the same way.
TEST(Ramp, HardlyTurnsAsItsSpeedPassesZero) { EXPECT_LE(most_excess_urad_s(true), 12'000); }

}  // namespace
}  // namespace leash::keeper
