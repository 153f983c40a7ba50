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
  server(1).record.add_failure(0.5, true, false);
  for (int rows = 2; rows <= 16; rows *= 2) {
    offer_rows(rows, rows / 2, 500ms);
    offer_rows(rows, rows, 200ms);
    ASSERT_EQ(pool_.tiers().size(), 1);
    EXPECT_EQ(pool_.tiers().front().id, tier_);
    EXPECT_EQ(pool_.tiers().front().most_rows(), rows);
  }
  EXPECT_TRUE(server(1).record.last_was_wrong());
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
  while (!server(1).record.suspect()) server(1).record.add_failure(0, false, false);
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
  EXPECT_FALSE(server(1).record.failing());
  end_calls(3, Outcome::kRecalled);
  EXPECT_TRUE(server(1).record.failing());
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
