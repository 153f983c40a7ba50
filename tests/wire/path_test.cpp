#include "wire/transport/path.h"

#include <gtest/gtest.h>

namespace leash::wire {
namespace {

class PathTest : public testing::Test {
 protected:
  void echo_after(Duration round_trip, int times = 1) {
    for (; times > 0; --times, now_ += 1s) {
      path.on_sent(now_);
      path.on_echo(now_ + round_trip, now_);
    }
  }

  Path path;

 private:
  Instant now_;
};

TEST_F(PathTest, OneQuickEchoEndsASlowSpellAndLeavesThePatience) {
  echo_after(400ms, 30);
  const Duration patience = path.patience();
  echo_after(8ms);
  EXPECT_EQ(path.round_trip(), 8ms);
  EXPECT_EQ(path.patience(), patience);
}

TEST_F(PathTest, ALuckyEchoOnAJitteryRadioIsOnlyOneSample) {
  echo_after(40ms, 30);
  echo_after(8ms);
  EXPECT_EQ(path.round_trip(), 36ms);
}

TEST_F(PathTest, AnEchoThatAPausedPeerSatOnHardlyDelaysTheNextFailover) {
  echo_after(8ms, 30);
  echo_after(900ms);
  EXPECT_LT(path.patience(), 60ms);
}

TEST_F(PathTest, TheLeastRoundTripIgnoresAQueueAndFollowsALongerPath) {
  echo_after(8ms, 30);
  echo_after(60ms, 2);
  EXPECT_LT(path.least_round_trip(), 20ms);
  echo_after(60ms, 10);
  EXPECT_EQ(path.least_round_trip(), 60ms);
}

}  // namespace
}  // namespace leash::wire
