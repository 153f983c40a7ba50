#include "wire/routes/resequencer.h"

#include <gtest/gtest.h>

#include <set>

namespace leash::wire {
namespace {

class ResequencerTest : public testing::Test {
 protected:
  // Packets from `first` until `end` arrive together.
  void arrive(std::uint64_t first, std::uint64_t end) {
    for (std::uint64_t number = first; number < end; ++number) {
      if (!order_.holds(now_, number, "packet")) open(number);
      pass(0s);
    }
  }
  void pass(Duration time) {
    now_ += time;
    while (const auto held = order_.release(now_)) open(held->number);
  }
  void open(std::uint64_t number) {
    if (order_.is_too_late(number) || number >= kForged) return;
    order_.on_opened(now_, number);
    opened_.insert(number);
  }
  // Ends with packet 199.
  void suffer_reordering() {
    arrive(100, 200);
    arrive(0, 100);
    pass(1s);
    opened_.clear();
  }

  static constexpr std::uint64_t kForged = 1'000'000;
  Resequencer order_;
  std::set<std::uint64_t> opened_;
  Instant now_;
};

TEST_F(ResequencerTest, NothingWaitsForALostPacketOnAPathThatKeepsOrder) {
  arrive(0, 10);
  arrive(11, 300);
  EXPECT_EQ(opened_.size(), 299);
}

TEST_F(ResequencerTest, ABatchWhoseRowsComeBackwardsIsOpenedWholeAndAtOnce) {
  suffer_reordering();
  for (std::uint64_t row = 4; row-- > 0;) {
    pass(1ms);
    arrive(200 + 42 * row, 242 + 42 * row);
  }
  EXPECT_EQ(opened_.size(), 168);
}

TEST_F(ResequencerTest, ALossCostsOneShortWait) {
  suffer_reordering();
  arrive(300, 301);
  EXPECT_EQ(order_.next_timer(), now_ + 4ms);
  pass(4ms);
  pass(4ms);
  arrive(301, 500);
  EXPECT_EQ(opened_.size(), 200);
}

TEST_F(ResequencerTest, ThePatienceEndsOnceThePathHasLongKeptOrder) {
  suffer_reordering();
  pass(61s);
  arrive(300, 500);
  EXPECT_EQ(opened_.size(), 200);
}

TEST_F(ResequencerTest, ForgedNumbersHoldUpNothingAndAreNotKept) {
  suffer_reordering();
  arrive(kForged, kForged + 3 * Resequencer::kMostHeld);
  arrive(200, 400);
  EXPECT_EQ(opened_.size(), 200);
  std::size_t held = 0;
  while (order_.release(now_ + Resequencer::kMostPatience)) ++held;
  EXPECT_EQ(held, Resequencer::kMostHeld);
}

}  // namespace
}  // namespace leash::wire
