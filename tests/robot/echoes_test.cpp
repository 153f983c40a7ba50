#include "robot/echoes.h"

#include <gtest/gtest.h>

namespace leash::robot {
namespace {

class EchoesTest : public testing::Test {
 protected:
  void echo_after(Duration round_trip, int times = 1) {
    for (; times > 0; --times, now_ += 1s) {
      echoes.on_sent(now_);
      echoes.on_echo(now_ + round_trip, now_);
    }
  }

  Echoes echoes;

 private:
  Instant now_;
};

TEST_F(EchoesTest, OneQuickEchoEndsASlowSpellAndLeavesThePatience) {
  echo_after(400ms, 30);
  const Duration patience = echoes.patience();
  echo_after(8ms);
  EXPECT_EQ(echoes.round_trip(), 8ms);
  EXPECT_EQ(echoes.patience(), patience);
}

TEST_F(EchoesTest, ALuckyEchoOnAJitteryRadioIsOnlyOneSample) {
  echo_after(40ms, 30);
  echo_after(8ms);
  EXPECT_EQ(echoes.round_trip(), 36ms);
}

}  // namespace
}  // namespace leash::robot
