#include "robot/tally/tally.h"

#include <gtest/gtest.h>

namespace leash::robot {
namespace {

TEST(Tally, ARecurringHaltIsOverAfterAMetreOnATightCircle) {
  using log::Hindrance;
  Tally tally;
  const auto halt = [&] {
    tally.on_hindrance(Hindrance::KEEPER_UNHEARD, Hindrance::NONE);
    tally.on_hindrance(Hindrance::NONE, Hindrance::NONE);
  };
  const auto drive = [&](int centimetres) {
    guard::Report report;
    report.command.emplace().velocity = {500'000, 1'000'000};
    while (centimetres-- > 0) tally.add({}, report, true, Hindrance::NONE);
  };
  halt();
  drive(60);
  halt();
  drive(90);
  EXPECT_EQ(tally.recurring_halt, Hindrance::KEEPER_UNHEARD);
  drive(11);
  EXPECT_EQ(tally.recurring_halt, Hindrance::NONE);
  halt();
  EXPECT_EQ(tally.recurring_halt, Hindrance::NONE);
}

}  // namespace
}  // namespace leash::robot
