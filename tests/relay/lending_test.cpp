// How servers turn what relays report into one market, and into loans of slots.
#include "server/lending.h"

#include <gtest/gtest.h>

#include "rig/switchboard.h"

namespace leash::server {
namespace {

class MarketTest : public testing::Test {
 protected:
  // The relay holds `slots` for robots of that weight. Links count from 1.
  wire::Need& add_relay(double weight, int slots) {
    relays_.push_back(
        {.channel = {port_, static_cast<LinkId>(relays_.size() + 1)}, .echoed = true});
    wire::Need& need = relays_.back().need;
    weights_.push_back(static_cast<float>(weight));
    hold(relays_.back(), slots);
    return need;
  }

  void hold(Borrower& relay, int slots) {
    wire::Need& need = relay.need;
    const float weight = weights_[static_cast<std::size_t>(relay.link()) - 1];
    need.set_slots(slots);
    need.set_level_with_one_more(static_cast<float>(slots + 1) / weight);
    need.set_level_with_one_less(static_cast<float>(slots - 1) / weight);
  }

  LinkId next_holder(LinkId holder) {
    return choose_borrower(board_.now(), relays_, holder, random_);
  }

  rig::Switchboard board_;
  rig::Port& port_ = board_.add("server", wire::Role::kServer);
  std::vector<Borrower> relays_;
  std::vector<float> weights_;
  Random random_{1};
};

TEST_F(MarketTest, AClosedRelayCountsForNothing) {
  wire::Need& closed = add_relay(10, 5);
  closed.set_closed(true);
  EXPECT_EQ(next_holder(LinkId{1}), LinkId{});
  add_relay(1, 50);
  EXPECT_EQ(next_holder(LinkId{1}), LinkId{2});
}

TEST_F(MarketTest, SlotsMoveUntilLevelsMeetAndThenStay) {
  add_relay(10, 40);
  add_relay(30, 0);
  std::vector<LinkId> holders(40, LinkId{1});
  int moves = 0;
  for (int round = 0; round < 1000; ++round) {
    for (LinkId& holder : holders) {
      const LinkId last = std::exchange(holder, next_holder(holder));
      moves += holder != last ? 1 : 0;
      for (Borrower& relay : relays_) {
        hold(relay, static_cast<int>(std::ranges::count(holders, relay.link())));
      }
    }
  }
  EXPECT_NEAR(relays_[1].need.slots(), 30, 1);
  EXPECT_EQ(moves, relays_[1].need.slots());
}

TEST_F(MarketTest, ASlotStaysIfItsMoveWouldOnlySwapWhoIsShort) {
  add_relay(10, 2);
  add_relay(10, 1);
  for (int round = 0; round < 1000; ++round) ASSERT_EQ(next_holder(LinkId{1}), LinkId{1});
}

}  // namespace
}  // namespace leash::server
