#include "relay/by_hand.h"

namespace leash::relay {
namespace {

class PoolTest : public ByHand {
 protected:
  PoolTest() : tier_(add_tier(100ms, 1).id) { add_tier(100ms, 1); }

  // The two servers offer batches of up to so many rows, for that long.
  void offer_rows(int first, int second, Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      for (const auto& [link, rows] : {std::pair(1, first), std::pair(2, second)}) {
        wire::Offer offer;
        offer.set_sequence(++sequence_);
        offer.set_serving(true);
        offer.set_model_version("v1");
        offer.set_timed(64);
        offer.mutable_call_us()->Resize(rows, 100'000);
        pool_.on_offer(now_, server(link), offer);
      }
      pool_.sweep(now_);
    }
  }

  void offer_slots(int slots) {
    wire::Offer offer;
    offer.set_sequence(++sequence_);
    offer.set_serving(true);
    offer.set_model_version("v1");
    offer.set_timed(64);
    offer.add_call_us(100'000);
    offer.set_slots(slots);
    pool_.on_offer(now_, server(1), offer);
    pool_.sweep(now_);
  }

  // So many of the first server's calls end now, after 200 ms.
  void end_calls(int count, Outcome outcome) {
    for (int call = 0; call < count; ++call) {
      pool_.health.judge(now_, server(1), {.sent = now_ - 200ms, .useless = now_}, outcome, true);
    }
  }

  ServerLink& server(int link) { return *pool_.find(static_cast<LinkId>(link)); }

  std::uint64_t tier_;
  std::uint64_t sequence_ = 1;
};

TEST_F(PoolTest, ServersThatProveLargerBatchesTogetherKeepTheirTierAndTheirRecords) {
  server(1).breaker.add_failure(now_, wire::MODEL_FAILS, 0.1);
  for (int rows = 2; rows <= 16; rows *= 2) {
    offer_rows(rows, rows / 2, 500ms);
    offer_rows(rows, rows, 200ms);
    ASSERT_EQ(pool_.tiers().size(), 1);
    EXPECT_EQ(pool_.tiers().front().id, tier_);
    EXPECT_EQ(pool_.tiers().front().most_rows(), rows);
  }
  EXPECT_TRUE(server(1).breaker.was_wrong());
}

TEST_F(PoolTest, AServerThatTakesFewerRowsHoldsNoOtherBackAndIsNeverGivenMore) {
  offer_rows(8, 1, 1200ms);
  EXPECT_EQ(server(1).tier->most_rows(), 8);
  EXPECT_EQ(server(2).tier->most_rows(), 1);
  offer_rows(2, 1, 100ms);
  EXPECT_EQ(server(1).tier->most_rows(), 2);
}

TEST_F(PoolTest, AServerThatCutsItsSlotsIsNotBlamedForTheCallsThatQueued) {
  offer_slots(8);
  end_calls(8, Outcome::kGivenUp);
  server(1).breaker.add_failure(now_, wire::TOO_LATE, 1);
  offer_slots(8);
  ASSERT_EQ(server(1).tier, nullptr);
  offer_slots(1);
  EXPECT_EQ(server(1).tier, server(2).tier);
  end_calls(8, Outcome::kGivenUp);
  EXPECT_EQ(server(1).tier, server(2).tier) << "these too were sent before the cut";
  now_ += 200ms;
  offer_slots(1);
  end_calls(8, Outcome::kGivenUp);
  EXPECT_NE(server(1).tier, server(2).tier);
}

TEST_F(PoolTest, ARecallExcusesOnlyACallThatEndedInTime) {
  for (int call = 0; call < 8; ++call) {
    pool_.health.judge(now_, server(1), {.sent = now_ - 50ms, .useless = now_ + 150ms},
                       Outcome::kRecalled, true);
  }
  EXPECT_EQ(server(1).breaker.failures(), 0);
  end_calls(1, Outcome::kRecalled);
  EXPECT_EQ(server(1).breaker.failures(), 1);
}

TEST_F(PoolTest, HalfOfThePoolIsNotGivenUpAsLightlyAsOneServerOfMany) {
  offer_slots(1);
  end_calls(2, Outcome::kFailed);
  EXPECT_NE(server(1).tier, nullptr);
  end_calls(1, Outcome::kFailed);
  EXPECT_EQ(health_of(now_, server(1)), ServerHealth::kWrong) << "but operators are told";
  end_calls(12, Outcome::kInTime);
  add_tier(100ms, 8);
  offer_slots(1);
  end_calls(2, Outcome::kFailed);
  EXPECT_EQ(server(1).tier, nullptr);
}

TEST_F(PoolTest, OnlyAServerThatWasOfUseCanComeOutOfASlowSpell) {
  const auto ends_a_spell = [&](int misses) {
    while (misses-- > 0) server(1).breaker.add_failure(now_, wire::TOO_LATE, 0.5);
    now_ += 1ms;
    end_calls(1, Outcome::kInTime);
    return pool_.health.recovered() == now_;
  };
  EXPECT_FALSE(ends_a_spell(9));
  EXPECT_FALSE(ends_a_spell(9)) << "lucky calls prove nothing";
  end_calls(1, Outcome::kInTime);
  EXPECT_FALSE(ends_a_spell(3));
  EXPECT_TRUE(ends_a_spell(9));
}

TEST_F(PoolTest, RetriesOnAShortTierTakeThreeInAHundredAndGoToEachInTurn) {
  Tier& tier = *pool_.tier(tier_);
  tier.is_short = true;
  std::vector<Instant> tried(40, Instant::min());
  std::vector<int> trials(40);
  for (int step = 0; step < 40'000; ++step, now_ += 25ms) {
    pool_.retries.earn(25ms, 1);
    if (!pool_.retries.allows(now_, tier, tried[step % 40])) continue;
    pool_.retries.spend(tier);
    tried[step % 40] = now_;
    ++trials[step % 40];
  }
  for (const int each : trials) EXPECT_NEAR(each, 0.03 * 1000 / 0.1 / 40, 1.6);
}

TEST_F(PoolTest, CuttingItsSlotsExcusesNoWrongAnswers) {
  offer_slots(8);
  end_calls(1, Outcome::kInvalid);
  offer_slots(2);
  end_calls(7, Outcome::kInvalid);
  EXPECT_EQ(server(1).tier, nullptr);
  offer_slots(1);
  EXPECT_EQ(server(1).tier, nullptr);
}

}  // namespace
}  // namespace leash::relay
