#include "relay/servers/record.h"

#include <gtest/gtest.h>

#include <cmath>

namespace leash::relay {
namespace {

class RecordTest : public testing::Test {
 protected:
  static constexpr double kSpread = 0.1;

  RecordTest() {
    for (int call = 0; call < 20; ++call) answer(0.3);
  }

  bool answer(double time_s) { return record_.add_time(time_s, false, kSpread); }
  [[nodiscard]] double pace_s() const { return std::exp(record_.pace(kSpread).log_s); }

  Record record_;
};

TEST_F(RecordTest, ACallInTheTailHardlyMovesThePace) {
  EXPECT_FALSE(answer(5));
  EXPECT_NEAR(pace_s(), 0.3, 0.01);
}

TEST_F(RecordTest, ThreeSlowCallsInARowAreANewPace) {
  for (const double time_s : {0.6, 0.6, 0.3, 0.6, 0.6}) EXPECT_FALSE(answer(time_s));
  EXPECT_TRUE(answer(0.6));
  EXPECT_NEAR(pace_s(), 0.6, 1e-9);
}

TEST_F(RecordTest, TwoFastCallsAreANewPace) {
  EXPECT_FALSE(answer(0.1));
  EXPECT_TRUE(record_.mending());
  EXPECT_TRUE(answer(0.1));
  EXPECT_FALSE(record_.mending());
  EXPECT_NEAR(pace_s(), 0.1, 1e-9);
}

TEST_F(RecordTest, ACallThatWasGivenUpNeverMakesItLookFaster) {
  for (int call = 0; call < 20; ++call) record_.add_time(0.05, true, kSpread);
  EXPECT_NEAR(pace_s(), 0.3, 1e-9);
  for (int call = 0; call < 3; ++call) record_.add_time(0.5, true, kSpread);
  EXPECT_GT(pace_s(), 0.5);
}

TEST_F(RecordTest, AFirstCallThatHadNoTimeSetsNoPace) {
  Record untimed;
  untimed.add_time(0.001, true, kSpread);
  EXPECT_EQ(untimed.pace(kSpread).calls, 0);
  untimed.add_time(0.45, true, kSpread);
  EXPECT_EQ(untimed.pace(kSpread).calls, 1);
}

TEST_F(RecordTest, TheServersReportHoldsUnlessThePathIsPlainlySlower) {
  record_.on_report(0.29, 64);
  EXPECT_NEAR(pace_s(), 0.29, 1e-9);
  for (int call = 0; call < 3; ++call) answer(0.6);
  EXPECT_NEAR(pace_s(), 0.6, 1e-9);
  EXPECT_FALSE(answer(0.29)) << "the model may only have been quick";
  EXPECT_GT(pace_s(), 0.5);
  EXPECT_TRUE(record_.mending()) << "so it is probed at once";
  EXPECT_TRUE(answer(0.29)) << "the path has cleared";
  EXPECT_NEAR(pace_s(), 0.29, 1e-9);
}

TEST_F(RecordTest, AReportOfANewPaceDropsWhatWasMeasured) {
  record_.on_report(0.3, 64);
  record_.on_report(0.9, 3);
  EXPECT_NEAR(pace_s(), 0.9, 1e-9);
}

TEST_F(RecordTest, OnlyAReportOfAFasterPaceIsNewsOfAMend) {
  record_.on_report(0.35, 64);
  EXPECT_FALSE(record_.on_report(0.49, 64));
  EXPECT_TRUE(record_.on_report(0.35, 6));
}

}  // namespace
}  // namespace leash::relay
