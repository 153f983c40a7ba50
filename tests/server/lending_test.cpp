// How servers turn what relays report into loans of slots.
#include "server/lending.h"

#include <gtest/gtest.h>

#include "rig/switchboard.h"

namespace leash::server {
namespace {

class LevelsTest : public testing::Test {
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

  [[nodiscard]] double chance(std::size_t from, std::size_t to) const {
    return chance_of_move(board_.now(), relays_, relays_[from], relays_[to]);
  }

  LinkId heir() { return choose_heir(board_.now(), relays_, random_); }

  rig::Switchboard board_;
  rig::Port& port_ = board_.add("server", wire::Role::kServer);
  std::vector<Borrower> relays_;
  std::vector<float> weights_;
  Random random_{1};
};

TEST_F(LevelsTest, AClosedRelayCountsForNothing) {
  add_relay(10, 0).set_closed(true);
  EXPECT_EQ(heir(), LinkId{});
  add_relay(1, 50);
  EXPECT_EQ(heir(), LinkId{2});
  EXPECT_EQ(chance(1, 0), 0);
}

TEST_F(LevelsTest, SlotsMoveUntilLevelsMeetAndThenStay) {
  add_relay(10, 40);
  add_relay(30, 0);
  std::vector<std::size_t> holders(40, 0);
  int moves = 0;
  for (int round = 0; round < 1000; ++round) {
    for (std::size_t& holder : holders) {
      if (!random_.chance(chance(holder, 1 - holder))) continue;
      holder = 1 - holder;
      ++moves;
      for (const std::size_t relay : {0, 1}) {
        hold(relays_[relay], static_cast<int>(std::ranges::count(holders, relay)));
      }
    }
  }
  EXPECT_NEAR(relays_[1].need.slots(), 30, 1);
  EXPECT_EQ(moves, relays_[1].need.slots());
}

TEST_F(LevelsTest, ServersThatAllDrawAtOnceMoveJustEnough) {
  add_relay(100, 3000);
  add_relay(300, 1000);
  EXPECT_NEAR(3000 * chance(0, 1), 2000, 5);
  EXPECT_EQ(chance(1, 0), 0);
}

TEST_F(LevelsTest, ASlotStaysIfItsMoveWouldOnlySwapWhoIsShort) {
  add_relay(10, 2);
  add_relay(10, 1);
  EXPECT_EQ(chance(0, 1), 0);
}

TEST_F(LevelsTest, NoSlotMovesOnALevelFromBeforeTheLastMove) {
  add_relay(10, 40);
  add_relay(30, 0);
  relays_[1].loan_changed = board_.now() + 1ms;
  EXPECT_EQ(chance(0, 1), 0);
}

}  // namespace
}  // namespace leash::server
