#include "wire/transport/repeater.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

namespace leash::wire {
namespace {

class Repeats : public testing::Test, Network {
 protected:
  void send(std::size_t bytes = 10) {
    Envelope message;
    message.mutable_plan()->set_robot(std::string(bytes, 'r'));
    repeater_.send(now_, near_, message, now_ + 200ms);
  }

  // What has been sent arrives, and its receipt is back 4 ms later.
  void deliver() {
    Envelope message;
    for (const std::string& datagram : std::exchange(sent_, {}))
      far_.receive(now_, datagram, message);
    far_.acknowledge();
    near_.receive(now_ += 4ms, std::exchange(sent_, {}).back(), message);
    repeater_.on_receipt(now_, message.receipt());
  }

  // The datagrams that leave in that time, and are lost.
  std::size_t lost_in(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 1ms) {
      if (now_ >= repeater_.next_timer()) repeater_.on_timer(now_, near_);
    }
    return std::exchange(sent_, {}).size();
  }

  Instant now_{1h};
  Channel near_{*this, LinkId{1}};
  Channel far_{*this, LinkId{2}};
  Repeater repeater_;

 private:
  LinkId dial(const std::string& /*address*/) override { return {}; }
  void close(LinkId /*link*/) override {}
  void send(LinkId /*link*/, std::string_view bytes) override { sent_.emplace_back(bytes); }

  std::vector<std::string> sent_;
};

TEST_F(Repeats, APeerThatHasNeverSentAReceiptGetsOneCopy) {
  send();
  EXPECT_EQ(lost_in(1s), 1);
}

TEST_F(Repeats, ALostMessageGoesAgainEachTickUntilItIsOfNoUse) {
  send();
  deliver();
  EXPECT_EQ(lost_in(1s), 0);
  send();
  EXPECT_EQ(lost_in(200ms), 11);
  EXPECT_EQ(lost_in(1s), 0);
  EXPECT_EQ(repeater_.next_timer(), kNever);
}

TEST_F(Repeats, OneReceiptSettlesAllThatItNamesAndNoOther) {
  send();
  deliver();
  send();
  EXPECT_EQ(lost_in(0s), 1);
  send();
  send();
  deliver();
  EXPECT_EQ(lost_in(20ms), 1);
}

TEST_F(Repeats, AMessageInPiecesGoesOnlyOnce) {
  send();
  deliver();
  send(3 * kMaxDatagramBytes);
  EXPECT_EQ(lost_in(1s), 1);
}

}  // namespace
}  // namespace leash::wire
