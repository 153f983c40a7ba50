// The pure parts of a pod: its batcher, and the division of its credit.
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <vector>

#include "server/pod/batcher.h"
#include "server/pod/credit.h"
#include "server/pod/governor.h"

namespace leash::server {
namespace {

constexpr Instant kNow{1s};
constexpr std::array<Duration, 6> kPace{40ms, 60ms, 80ms, 100ms, 120ms, 140ms};

// All were chosen for a batch of four, and have so long until they are due.
std::vector<Seat> seats(std::size_t count, Duration left) {
  return {count, seat_for(kNow, kNow + left, kNow + 400ms, 4, false, kPace, 5)};
}

Batch batch_of(const std::vector<Seat>& queue, bool scarce = true, CallTimes own = kPace) {
  return next_batch(kNow, queue, own, kPace, scarce);
}

TEST(Batcher, TakesThePlannedRowsThoughTheFirstIsLate) {
  const Batch batch = batch_of(seats(9, -50ms));
  EXPECT_EQ(batch.rows, 4);
  EXPECT_EQ(batch.not_before, kNow);
}

TEST(Batcher, TakesMoreWhileTheFirstStaysInTime) {
  EXPECT_EQ(batch_of(seats(9, 135ms)).rows, 5);
  EXPECT_EQ(batch_of(seats(9, 300ms)).rows, 6);
}

TEST(Batcher, AShortBatchWaitsOnlyWhileItsFirstRowCanAffordItAndGpusAreScarce) {
  EXPECT_EQ(batch_of(seats(2, 300ms)).not_before, kNow + 45ms);
  EXPECT_EQ(batch_of(seats(3, 120ms)).not_before, kNow + 13ms);
  EXPECT_LE(batch_of(seats(3, 0ms)).not_before, kNow);
  EXPECT_EQ(batch_of(seats(2, 300ms), false).not_before, kNow);
}

TEST(Batcher, ASuspectGoesAloneAndAtOnce) {
  std::vector<Seat> queue = seats(9, 300ms);
  queue.front().alone = true;
  EXPECT_EQ(batch_of(queue).rows, 1);
  EXPECT_EQ(batch_of(queue).not_before, kNow);
}

TEST(Batcher, ASlowerOrUnprovedGpuTakesFewerRows) {
  const std::array<Duration, 4> slower{80ms, 120ms, 160ms, 200ms};
  EXPECT_EQ(batch_of(seats(9, 0ms), true, slower).rows, 2);
  EXPECT_EQ(batch_of(seats(9, 300ms), true, CallTimes(kPace).first(1)).rows, 1);
}

TEST(Batcher, NamingATimeLongPastGainsARowNothing) {
  EXPECT_EQ(seats(1, -1h).front().due, seats(1, 100ms).front().due);
}

TEST(Batcher, ARowGivesUpOnceANewerFrameWouldDoBetter) {
  EXPECT_EQ(seats(1, 0ms).front().gives_up, kNow + 15ms + 27ms);
  EXPECT_EQ(seats(1, 250ms).front().gives_up, kNow + 143ms);
  EXPECT_EQ(seat_for(kNow, kNow, kNow + 5ms, 4, false, kPace, 5).gives_up, kNow + 5ms);
}

TEST(Batcher, ALateRowWaitsLongerInASmallPodAndLessForAShortPlan) {
  EXPECT_EQ(seat_for(kNow, kNow, kNow + 400ms, 4, false, kPace, 1).gives_up, kNow + 75ms + 27ms);
  EXPECT_EQ(seat_for(kNow, kNow, kNow + 140ms, 1, false, kPace, 5).gives_up, kNow + 9ms);
}

// Each of the sites asks this pod for all that it wants.
std::vector<double> credits(double slots, const std::vector<std::pair<wire::Site, double>>& asks) {
  std::vector<Claim> claims;
  claims.reserve(asks.size());
  for (const auto& [site, wanted] : asks) claims.push_back({&site, wanted, 1, wanted});
  divide(slots, claims);
  std::vector<double> given;
  given.reserve(claims.size());
  for (const Claim& claim : claims) given.push_back(std::round(100 * claim.credit) / 100);
  return given;
}

using Credits = std::vector<double>;

TEST(Credit, SitesWithinTheirPlansGetTheSameShareOfWhatTheyWant) {
  const wire::Site site{.planned_slots = 10};
  EXPECT_EQ(credits(6, {{site, 2}, {site, 6}, {site, 0}}), (Credits{1.5, 4.5, 0}));
  EXPECT_EQ(credits(12, {{site, 2}, {site, 6}}), (Credits{3, 9}));
}

TEST(Credit, WantingMoreThanItsPlanWinsASiteOnlyWhatIsLeft) {
  const wire::Site site{.planned_slots = 4};
  EXPECT_EQ(credits(6, {{site, 4}, {site, 1e6}}), (Credits{3, 3}));
  EXPECT_EQ(credits(10, {{site, 4}, {site, 1e6}}), (Credits{4, 6}));
}

TEST(Credit, AReserveComesFirstAndACapHolds) {
  const wire::Site plain{.planned_slots = 8};
  EXPECT_EQ(credits(5, {{{.planned_slots = 1, .reserved_slots = 4}, 8}, {plain, 8}}),
            (Credits{4, 1}));
  EXPECT_EQ(credits(10, {{{.planned_slots = 8, .max_slots = 2}, 8}, {plain, 1}}), (Credits{2, 8}));
  EXPECT_EQ(credits(10, {{{.max_slots = 0}, 8}}), (Credits{0}));
}

TEST(Credit, ASiteCountsOnlyPartOfItsPlanAndCapAtEachOfItsPods) {
  const wire::Site capped{.planned_slots = 8, .max_slots = 2};
  std::array claims{Claim{.site = &capped, .slots = 2, .weight = 1, .site_wants = 8}};
  divide(10, claims);
  EXPECT_NEAR(claims[0].credit, 0.5, 0.01);
}

TEST(Credit, ASiteThatHidesItsOtherPodsLeavesAnotherHalfOfWhatItWants) {
  const wire::Site honest{.planned_slots = 40};
  const wire::Site liar{.planned_slots = 40};
  std::array claims{Claim{.site = &honest, .slots = 8, .weight = 1, .site_wants = 40},
                    Claim{.site = &liar, .slots = 1e6, .weight = 1e6, .site_wants = 0}};
  divide(8, claims);
  EXPECT_GE(claims[0].credit, 3.99);
}

TEST(Credit, ASitesRelaysShareByTheirRobotsWeight) {
  const wire::Site site;
  std::array claims{Claim{&site, 10, 3}, Claim{&site, 10, 1}, Claim{&site, 1, 9}};
  divide(9, claims);
  EXPECT_NEAR(claims[0].credit, 6, 0.01);
  EXPECT_NEAR(claims[1].credit, 2, 0.01);
  EXPECT_NEAR(claims[2].credit, 1, 0.01);
}

// Relays use `greed` times their credit.
double load_after_a_minute(double greed) {
  Governor governor;
  for (int period = 0; period < 600; ++period) {
    governor.on_row(from_seconds(0.1 * 8 * greed * governor.fill()));
    governor.review(100ms, 8);
  }
  return governor.load();
}

TEST(Governor, HoldsThePodNearFullWhetherRelaysUseMoreOrLessThanTheirCredit) {
  EXPECT_NEAR(load_after_a_minute(0.85), 1, 0.04);
  EXPECT_NEAR(load_after_a_minute(1.15), 1, 0.04);
}

}  // namespace
}  // namespace leash::server
