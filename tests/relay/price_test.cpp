// What a tier keeps to decide how many turns may begin: its price, room and backlog.
#include "relay/servers/price.h"

#include <gtest/gtest.h>

#include "relay/servers/room.h"

namespace leash::relay {
namespace {

constexpr int kPoolSlots = 100;

// A negative `idle` is what frames lose while they wait for a slot.
Price steered(Price price, double time_s, double wanted, double idle) {
  for (int step = 0; step < time_s * 50; ++step) {
    price.steer(0.02, wanted, idle, kPoolSlots, wanted > 0);
  }
  return price;
}

TEST(Price, RisesWhileRobotsWaitAndFallsWhileSlotsIdle) {
  const double first = Price().steady();
  EXPECT_GT(steered({}, 1, 10, 0).steady(), 1.2 * first);
  EXPECT_LT(steered({}, 1, 0, 15).steady(), first / 1.2);
}

TEST(Price, FallsToItsFloorAndNoDeeper) {
  const Price idle = steered({}, 600, 0, kPoolSlots);
  EXPECT_EQ(idle.value(), Price::kFloor);
  EXPECT_GT(steered(idle, 4, 100, 0).value(), 0.9) << "a rush after a long lull";
}

TEST(Price, ALongLineTakesItToTheTopAndOnlyAJamFurther) {
  const Price top = steered({}, 60, 100, 0);
  EXPECT_NEAR(top.steady(), top.top(), 0.1);
  EXPECT_GT(steered(top, 5, 100, -30).steady(), 2 * top.top());
}

TEST(Price, ItsTopFollowsTheBestFrames) {
  Price price;
  for (int call = 0; call < 100; ++call) price.note_yield(2);
  EXPECT_NEAR(price.top(), 2.1, 0.01);
}

TEST(Room, ShrinksAtOnceByWhatAllRelaysAreLikelyToPromise) {
  Room room;
  room.watch(10, 12);
  EXPECT_EQ(room.slots(), 12);
  room.promise(3);
  EXPECT_EQ(room.slots(), 3);
  room.watch(1, 9);
  EXPECT_EQ(room.slots(), 9) << "the idle slots now show the turn";
}

TEST(Room, GrowsAtOnceByATurnThatHasEnded) {
  Room room;
  room.promise(-3);
  EXPECT_EQ(room.slots(), 3);
}

}  // namespace
}  // namespace leash::relay
