#include <gmock/gmock.h>

#include "lab/capacity/variant.h"

namespace leash::capacity {
namespace {

using testing::ElementsAre;

lab::Scenario sample_of(const lab::Scenario& fleet, std::int64_t servers) {
  return varied(fleet, {1500ms, sample_shape(fleet, servers, false), 1s, 60s}).value();
}

TEST(Sample, OfASmallFleetIsThatFleet) {
  const auto fleet = lab::parse_scenario("robots.count = 9\nrobots.camera_ms = 35").value();
  const lab::Scenario sample = sample_of(fleet, 7);
  EXPECT_EQ(sample.robot_count(), 9);
  EXPECT_EQ(sample.relays.nodes.size(), 4);
  EXPECT_EQ(sample.slot_count(), 7);
  EXPECT_EQ(sample.robots[0].camera_delay, 35ms);
  EXPECT_EQ(sample.limits.expire_after, 1500ms);
}

TEST(Sample, HasTheAskedExpiryInEveryGroup) {
  const auto fleet = lab::parse_scenario("robots.limits.expire_after_ms = 900").value();
  EXPECT_EQ(sample_of(fleet, 200).robots[0].limits.expire_after, 1500ms);
}

TEST(Sample, KeepsEnoughSlotsForEachPinnedVersion) {
  const auto fleet = lab::parse_scenario(R"(
    robots = [{name = "a", count = 500, model_version = "1"}, {name = "b", count = 500, model_version = "2"}]
    servers = [{name = "x", count = 250, model_version = "1"}, {name = "y", count = 250, model_version = "2"}])")
                         .value();
  EXPECT_THAT(sample_shape(fleet, 500, false).servers, ElementsAre(80, 80));
}

TEST(Sample, HasPodsAboutAsLargeAsTheFleets) {
  const auto fleet = lab::parse_scenario("servers = {median_ms = 40, batch = 16}").value();
  EXPECT_LT(sample_shape(fleet, 60, false, 1500ms).servers[0], 10);
  for (const std::int64_t gpus : {12, 60, 61}) {
    const std::int64_t sample =
        sample_shape(with_pods(fleet, 12).value(), gpus, false, 1500ms).servers[0];
    EXPECT_THAT(sample, testing::AllOf(testing::Ge(10), testing::Le(12))) << gpus;
  }
}

TEST(Sample, KeepsAFewServersOrRobotsThatCountForMuch) {
  const auto fast = lab::parse_scenario(R"(servers = [{name = "old", count = 199, median_ms = 400},
    {name = "new", count = 1, median_ms = 40, tail_from_ms = 55, batch = 32, batch_cost = 0.05}])")
                        .value();
  const Shape pool = sample_shape(fast, 200, false);
  EXPECT_NEAR(static_cast<double>(pool.servers[1]) / pool.scale, 1, 0.1);

  const auto heavy = lab::parse_scenario(R"(robots = [{name = "light", count = 398},
    {name = "heavy", count = 2, weight = 100}])")
                         .value();
  const Shape fleet = sample_shape(heavy, 200, false);
  EXPECT_NEAR(static_cast<double>(fleet.robots[1]) / fleet.scale, 2, 0.2);
}

TEST(Sample, TakesAMeasuredCurveInPlaceOfItsOwn) {
  const auto fleet = lab::parse_scenario("servers = {batch = 16, batch_cost = 1}").value();
  const auto curve = parse_call_times({"1=70", "3 = 105 ms"}).and_then(curve_through).value();
  const lab::ServerGroup group =
      sample_of(with_batching(fleet, {.curve_ms = curve}).value(), 7).servers[0];
  EXPECT_EQ(group.batch, 3);
  EXPECT_EQ(group.median, 70ms);
  EXPECT_EQ(group.tail_from, 90ms);
  EXPECT_DOUBLE_EQ(group.batch_factor(2), 1.25);
}

TEST(Sample, OfALargeFleetIsSmallAndKeepsItsMix) {
  const auto fleet = lab::load_scenario(LEASH_SOURCE_DIR "/scenarios/scale-10000.toml").value();
  const lab::Scenario sample = sample_of(fleet, 5000);
  const double robots = sample.robot_count();
  EXPECT_LT(robots, 300);
  EXPECT_NEAR(sample.slot_count(), robots / 2, 1);
  EXPECT_NEAR(sample.robots[0].nodes.size(), robots / 20, 1);
  EXPECT_NEAR(sample.servers[2].nodes.size(), robots * 0.075, 1);
  EXPECT_THAT(whole_shape(fleet, 11).servers, ElementsAre(3, 6, 2));
}

TEST(Sample, KeepsAFewBusyRobotsAmongManyThatDwell) {
  const auto fleet = lab::parse_scenario(R"(
    robots = [{name = "busy", count = 50}, {name = "idle", count = 5000, dwell_s = 2500}])")
                         .value();
  const Shape shape = sample_shape(fleet, 100'000, true);
  EXPECT_NEAR(static_cast<double>(shape.robots[0]) / shape.scale, 50, 3);
}

TEST(Sample, HasEachFaultStrikeTheSameShareOfItsGroup) {
  const auto fleet = lab::parse_scenario(R"(
    faults = [{at_s = 5, kind = "kill", target = "relays:3"},
              {at_s = 5, kind = "cut", target = "pool:0-49", from = "pickers:50%"},
              {at_s = 5, kind = "pause", target = "pickers:7"}])")
                         .value();
  const lab::Scenario sample = sample_of(fleet, 1200);
  EXPECT_LT(sample.robot_count(), 60);
  ASSERT_EQ(sample.faults.size(), 2);
  EXPECT_EQ(sample.faults[0].target.size() * 4, sample.relays.nodes.size());
  EXPECT_NEAR(sample.faults[1].target.size(), sample.servers[0].nodes.size() / 4.0, 1);
  EXPECT_NEAR(sample.faults[1].from.size(), sample.robot_count() / 2.0, 1);
}

TEST(Sample, KeepsAStandbyForAFaultOfTheSteeringRelay) {
  const auto fleet =
      lab::parse_scenario(R"(faults = [{at_s = 5, kind = "kill", target = "relays:steering"}])");
  const lab::Scenario sample = sample_of(fleet.value(), 1200);
  EXPECT_LT(sample.robot_count(), 60);
  EXPECT_EQ(sample.relays.nodes.size(), 4);
}

TEST(Sample, IsTheWholeFleetIfAFaultStrikesOnlySomeOfTheRelaysThatSteer) {
  const auto robots = [](const std::string& target) {
    const auto fleet = lab::parse_scenario(
        "robots.count = 1500\nfaults = [{at_s = 5, kind = 'kill', target = '" + target + "'}]");
    return sample_of(fleet.value(), 1200).robot_count();
  };
  for (const char* some : {"relays:0", "relays:steering:0"}) EXPECT_EQ(robots(some), 1500);
  for (const char* all : {"relays", "relays:steering", "pool:50%"}) EXPECT_LT(robots(all), 300);
}

TEST(Sample, NeedsFewerServersOnlyWhereTheyHaveTimeToBatch) {
  const std::string fleet = "robots.count = 2000\nservers.batch = 16\nservers.batch_cost = 0.13\n";
  EXPECT_EQ(
      sample_of(lab::parse_scenario(fleet + "servers.median_ms = 72").value(), 100).slot_count(),
      20);
  EXPECT_EQ(sample_of(lab::parse_scenario(fleet).value(), 100).slot_count(), 80);
}

TEST(Sample, LeavesOutSpareRelaysUnlessAFaultNamesThem) {
  const std::string fleet = "relays.count = 100\n";
  EXPECT_EQ(sample_of(lab::parse_scenario(fleet).value(), 200).relays.nodes.size(), 16);
  const std::string fault = "faults = [{at_s = 5, kind = 'kill', target = 'relays:99'}]";
  EXPECT_EQ(sample_of(lab::parse_scenario(fleet + fault).value(), 200).relays.nodes.size(), 100);
}

TEST(Sample, HasAServerHoweverFewThereAre) {
  const auto fleet = lab::parse_scenario("robots.count = 9000").value();
  EXPECT_EQ(sample_of(fleet, 1).slot_count(), 1);
}

}  // namespace
}  // namespace leash::capacity
