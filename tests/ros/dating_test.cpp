#include "ros/dating.h"

#include <gtest/gtest.h>

namespace leash::ros {
namespace {

constexpr PublisherId kConsole{1, 1};

class DatingTest : public testing::Test {
 protected:
  [[nodiscard]] Dating::Now clocks() const {
    return {now, WallTime(now.time_since_epoch() + lead)};
  }
  // What the console's clock read that long ago.
  [[nodiscard]] std::int64_t stamp(Duration ago) const {
    return (now - ago + 1000h + skew).time_since_epoch() / 1ns;
  }
  void find(Duration age) {
    birth = {stamp(age), now};
    dating.on_node(clocks(), kConsole, birth.stamp_ns);
  }
  Origin arrive(Duration delay, QosLevel reader = QosLevel::kBestEffort) {
    return dating.date(clocks(),
                       {.publisher = kConsole,
                        .delivery = reader,
                        .written_ns = stamp(delay),
                        .live = reader != QosLevel::kLatched},
                       birth);
  }

  Instant now{1h};
  Duration lead = 1000h;
  Duration skew{};
  Dating::Birth birth;
  Dating dating{false};
};

TEST_F(DatingTest, AMessageIsAsOldAsItsStampHoweverItCame) {
  find(1min);
  const Instant born = now - 1min;
  now += 1h;
  for (const Duration delay : {6500ms, 0ms, 90'000ms, 6500ms}) {
    const Origin origin = arrive(delay);
    EXPECT_EQ(origin.sent, now - delay);
    EXPECT_EQ(origin.born, born);
    now += 2min;
  }
}

TEST_F(DatingTest, ACommandIsNoOlderThanItsMeetingWithTheBridgeWhateverItsClockSays) {
  for (const Duration wrong : {-1h, 1h}) {
    dating = Dating(false);
    skew = wrong;
    find(100ms);
    now += 300ms;
    EXPECT_EQ(arrive(0s).sent, now - 300ms);
    EXPECT_LT(arrive(0s, QosLevel::kLatched).sent, now - 1min);
  }
}

TEST_F(DatingTest, ANodeThatIsFoundAgainMayHaveBeenWritingAllAlong) {
  find(0s);
  now += 1min;
  dating.on_node(clocks(), kConsole, birth.stamp_ns);
  EXPECT_EQ(arrive(30s).sent, now - 30s);
}

TEST_F(DatingTest, AClockThatIsAheadHidesNoDelay) {
  skew = 3s;
  find(0s);
  now += 1min;
  EXPECT_EQ(arrive(3s).sent, now - 3s);
  EXPECT_EQ(arrive(0s).sent, now);
}

TEST_F(DatingTest, AQueueThatIsDrainingShowsNoClocksLead) {
  skew = 1h;
  find(10h);
  const Instant found = now;
  now += 1min;
  EXPECT_EQ(arrive(8s).sent, found);
  EXPECT_EQ(arrive(7900ms).sent, found);
  EXPECT_EQ(arrive(0s).sent, found);
  now += 5s;
  EXPECT_EQ(arrive(1s).sent, now - 1s);
}

TEST_F(DatingTest, NoStepOfEitherClockMakesAMessageYounger) {
  find(0s);
  now += 1h;
  lead -= 4s;
  EXPECT_EQ(arrive(4s).sent, now - 4s);
  skew -= 4s;
  EXPECT_EQ(arrive(0s).sent, now - 4s);
  now += 61s;
  EXPECT_EQ(arrive(0s).sent, now) << "the two agree again";
}

TEST_F(DatingTest, OnOneComputerWhatComesBestEffortNeedsNoClock) {
  dating = Dating(true);
  find(0s);
  now += 1h;
  skew = -10s;
  EXPECT_EQ(arrive(0s).sent, now);
  EXPECT_EQ(arrive(0s, QosLevel::kReliable).sent, now - 10s);
}

TEST_F(DatingTest, OnOneComputerAStepBackAgesNoTask) {
  dating = Dating(true);
  find(0s);
  now += 1h;
  lead -= 10min;
  skew -= 10min;
  EXPECT_EQ(arrive(0s, QosLevel::kReliable).sent, now);
}

}  // namespace
}  // namespace leash::ros
