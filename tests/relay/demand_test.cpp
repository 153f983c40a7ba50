#include "relay/scheduler/fairness/demand.h"

#include "relay/by_hand.h"
#include "relay/scheduler/bookings.h"

namespace leash::relay {
namespace {

class DemandTest : public ByHand {
 protected:
  // One GPU that sites share, and that takes 5 rows in twice the time of one. It is at work.
  ServerLink& offer(int gpu, Duration round_trip, int lent, int spare = 0) {
    const auto link = static_cast<LinkId>(1000 + gpu);
    if (pool_.find(link) == nullptr) pool_.add(now_, link, "gpu-" + std::to_string(gpu));
    wire::Offer offer;
    offer.set_sequence(++sequence_);
    offer.set_serving(true);
    offer.set_model_version("v1");
    offer.set_slots(1);
    offer.set_lent(lent);
    offer.set_spare(spare);
    offer.set_timed(64);
    offer.set_worth(1);
    offer.set_path_us(static_cast<std::uint32_t>(round_trip.count()));
    for (int rows = 1; rows <= 5; ++rows) offer.add_call_us(30'000 + 10'000 * rows);
    ServerLink& server = *pool_.find(link);
    pool_.on_offer(now_, server, offer);
    pool_.sweep(now_);
    demand_.on_offer(server);
    return server;
  }

  void weigh() {
    for (int sweep = 0; sweep < 20; ++sweep) demand_.weigh(now_, fleet_, pool_);
  }

  wire::Need need_told_to(const ServerLink& server) {
    wire::Need need;
    demand_.describe(pool_, server, need);
    return need;
  }

 private:
  Demand demand_;
  std::uint64_t sequence_ = 0;
};

TEST_F(DemandTest, ALoanIsCountedBeforeTheNextSweep) {
  const ServerLink& server = offer(0, 10ms, 1);
  add_robot();
  weigh();
  EXPECT_EQ(need_told_to(server).site().borrowed(), 1);
  offer(1, 10ms, 1);
  EXPECT_EQ(need_told_to(server).site().borrowed(), 2);
}

TEST_F(DemandTest, ASitePleadsLeastForASlotThatHasNoOtherAtItsDistance) {
  offer(0, 10ms, 1);
  const ServerLink& near = offer(1, 10ms, 0);
  const ServerLink& far = offer(2, 40ms, 0);
  add_robot().turn = Turn{.began = now_};
  weigh();
  EXPECT_EQ(need_told_to(near).site().held(), 1);
  EXPECT_EQ(need_told_to(far).site().held(), 1) << "any second slot would double what it has";
  offer(3, 10ms, 1);
  EXPECT_EQ(need_told_to(near).site().held(), 2);
  EXPECT_GT(need_told_to(far).site().held(), 2.5);
}

TEST_F(DemandTest, ASiteWhoseRobotsStandCountsItsSlotsForLess) {
  const ServerLink& server = offer(0, 10ms, 1);
  RobotLink& robot = add_robot();
  weigh();
  EXPECT_LT(need_told_to(server).site().held(), 0.96);
  robot.turn = Turn{.began = now_};
  for (int i = 0; i < 3; ++i) weigh();
  EXPECT_GT(need_told_to(server).site().held(), 0.99);
}

TEST_F(DemandTest, ASiteOnARoughRideAsksForTheSlotsOfASmoothOne) {
  const ServerLink& server = offer(0, 10ms, 1);
  const RobotLink& robot = add_robot();
  ASSERT_FALSE(robot.prospect.smooth);
  server.tier->batch_plan.smooth_need.set(1.3 * robot.prospect.need);
  weigh();
  EXPECT_NEAR(need_told_to(server).site().wanted(), 1.3 * robot.prospect.need, 1e-4);
}

TEST_F(DemandTest, AHeavyRobotDrawsNoMoreSlotsToItsCellThanItCanUse) {
  const ServerLink& server = *add_tier(350ms, 20).members().front();
  for (int robot = 0; robot < 20; ++robot) add_robot();
  weigh();
  const double level = need_told_to(server).level_with_one_more();
  add_robot(usual_profile(), 40);
  weigh();
  EXPECT_LT(need_told_to(server).level_with_one_more(), 0.9 * level);
  EXPECT_GT(need_told_to(server).level_with_one_more(), 0.75 * level);
}

TEST_F(DemandTest, BusySlotsWithHalfEmptyBatchesAreBookedMore) {
  Tier& tier = *offer(0, 10ms, 1).tier;
  tier.batch = 5;
  std::vector<RobotLink*> robots;
  for (int i = 0; i < 30; ++i) robots.emplace_back(&add_robot())->turn = Turn{.began = now_};
  const auto fill_after_calls_of = [&](int rows) {
    for (int call = 0; call < 100; ++call) tier.on_call(rows);
    tier.fill = 0.7;
    Bookings bookings(pool_);
    bookings.reset(robots, 1, 0);
    bookings.densify();
    bookings.correct(now_, 1s);
    return tier.fill;
  };
  EXPECT_NEAR(fill_after_calls_of(5), 0.7, 0.01);
  EXPECT_GT(fill_after_calls_of(3), 0.75);
}

TEST_F(DemandTest, ACellThatSendsAheadRacesForOthersSlotsOnlyWhileItHasHardlyAny) {
  Tier& tier = *offer(0, 60ms, 0, 1).tier;
  pool_.sweep(now_, 2);
  ASSERT_TRUE(tier.sends_ahead());
  EXPECT_EQ(tier.idle(), 1);
  offer(1, 60ms, 1);
  offer(2, 60ms, 1);
  pool_.sweep(now_, 2);
  EXPECT_EQ(tier.idle(), 0);
}

}  // namespace
}  // namespace leash::relay
