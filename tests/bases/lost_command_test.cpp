#include "bases/lost_command.h"

#include <gtest/gtest.h>

namespace leash::bases {
namespace {

// From 0.4 m/s, the wheels rest 200 ms after the base has got the command.
class LostCommandTest : public testing::Test, public host::MotorBase {
 protected:
  static constexpr Instant kDue{10s};
  static constexpr guard::Command kCruise{.velocity = {400'000, 0}, .valid_until = kDue};

  LostCommandTest() { lost_.note_sent(kCruise); }

  guard::Senses sense() override { return {}; }
  void send(const guard::Command& /*command*/) override {}
  std::optional<Instant> left_at() override { return left_; }

  bool needs_zero(Duration after, std::optional<Instant> left) {
    left_ = left;
    return lost_.needs_zero(kDue + after, *this);
  }

  LostCommand lost_{{.base = guard::timing_out(100ms)}};
  std::optional<Instant> left_;
};

TEST_F(LostCommandTest, AZeroIsDueHoweverTheBaseSaysThatTheCommandHasNotLeft) {
  EXPECT_FALSE(needs_zero(199ms, kNever));
  EXPECT_TRUE(needs_zero(201ms, kNever));
  EXPECT_TRUE(needs_zero(201ms, kDue + 201ms));
  EXPECT_TRUE(needs_zero(201ms, kDue + 1us));
}

TEST_F(LostCommandTest, ACommandThatLeftLatePutsTheZeroOff) {
  EXPECT_FALSE(needs_zero(349ms, kDue + 150ms));
  EXPECT_TRUE(needs_zero(350ms, kDue + 150ms));
}

TEST_F(LostCommandTest, AnEarlierFasterCommandPutsTheZeroOff) {
  lost_.note_sent({.velocity = {80'000, 0}, .valid_until = kDue + 20ms});
  EXPECT_FALSE(needs_zero(199ms, kNever));
  EXPECT_TRUE(needs_zero(200ms, kNever));
}

TEST_F(LostCommandTest, NoZeroFollowsATimelyCommandAZeroOrOneThatTheBaseDiscards) {
  EXPECT_FALSE(needs_zero(1s, kDue));
  EXPECT_FALSE(needs_zero(1s, std::nullopt));
  lost_.note_sent({.valid_until = kDue});
  EXPECT_FALSE(needs_zero(1s, kNever));
  lost_ = LostCommand({});
  lost_.note_sent(kCruise);
  EXPECT_FALSE(needs_zero(1s, kNever));
}

}  // namespace
}  // namespace leash::bases
