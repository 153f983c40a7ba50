// Which zone a customer's robots use, as hubs and zones come and go.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

// Shops of two robots, with these round trips to three zones of two hubs. Any two zones have GPUs
// enough.
std::string shops(int count, std::array<int, 3> round_trips_ms, std::string_view head) {
  std::string text(head);
  for (const std::string_view zone : {"za", "zb", "zc"}) {
    text += fmt::format(
        "\n[[places]]\nname = '{0}'\n[[servers]]\nname = '{0}-gpus'\nplace = '{0}'\ncount = {1}\n"
        "median_ms = 60\nsigma = 0.05\n[[paths]]\nbetween = ['{0}', '{2}']\nround_trip_ms = 10\n",
        zone, count,
        zone == "za"   ? "zb"
        : zone == "zb" ? "zc"
                       : "za");
  }
  for (int shop = 0; shop < count; ++shop) {
    text += fmt::format(
        "[[places]]\nname = 'c{0}'\nrelays = 0\n"
        "[[robots]]\nname = 'trays{0}'\nplace = 'c{0}'\ncount = 2\ntrip_m = [99]\n",
        shop);
    for (std::size_t zone = 0; zone < 3; ++zone) {
      text +=
          fmt::format("[[paths]]\nbetween = ['c{}', 'z{}']\nround_trip_ms = {}\njitter_ms = 3\n",
                      shop, "abc"[zone], round_trips_ms[zone]);
    }
  }
  return text;
}

// Of the time that is measured.
double share_at(const Simulated& run, std::string_view hubs) {
  double all = 0;
  double there = 0;
  for (const auto& [hub, share] : run.report.relays) {
    all += share.wanting_s;
    there += hub.starts_with(hubs) ? share.wanting_s : 0;
  }
  return there / all;
}

TEST(Zones, RobotsDriveOnThroughTheLossOfTheirZone) {
  const Simulated run(shops(4, {10, 25, 25}, R"(
    warmup_s = 6
    duration_s = 6
    faults = [{kind = "line_down", target = "za", at_s = 7}])"));
  EXPECT_LT(run.report.faults.at(0).longest_lapse, 700ms);
  for (int second = 9; second < 12; ++second) EXPECT_GT(run.fresh_share_in(second), 0.9) << second;
}

TEST(Zones, RobotsOutlastTwoZonesInTurn) {
  const Simulated run(shops(4, {10, 25, 40}, R"(
    warmup_s = 6
    duration_s = 7
    faults = [{kind = "kill", target = "za-relays", at_s = 6}, {kind = "cut", target = "zb-relays", from = "trays0", at_s = 10}])"));
  EXPECT_GT(run.report.places.at("c0").fresh_share, 0.85);
  EXPECT_GT(share_at(run, "zc"), 0.08);
}

TEST(Zones, OneHubsDeathSendsNobodyToAnotherZone) {
  const Simulated run(shops(6, {20, 30, 30}, R"(
    warmup_s = 6
    duration_s = 4
    faults = [{kind = "kill", target = "za-relays:0", at_s = 6}])"));
  EXPECT_GT(share_at(run, "za-relays:1"), 0.9);
  EXPECT_EQ(share_at(run, "zb") + share_at(run, "zc"), 0);
}

TEST(Zones, NorDoesOneSlowHub) {
  const Simulated run(shops(6, {20, 30, 30}, R"(
    warmup_s = 6
    duration_s = 4
    faults = [{kind = "link", target = "za-relays:0", delay_ms = 30, jitter_ms = 20, loss = 0.1, at_s = 6}])"));
  EXPECT_GT(share_at(run, "za-relays:1"), 0.5);
  EXPECT_EQ(share_at(run, "zb") + share_at(run, "zc"), 0);
}

TEST(Zones, RobotsLeaveAZoneWhoseHubsAreAllSlow) {
  const Simulated run(shops(2, {10, 25, 25}, R"(
    warmup_s = 10
    duration_s = 3
    faults = [{kind = "link", target = "za-relays", delay_ms = 60, at_s = 6}])"));
  EXPECT_EQ(share_at(run, "za"), 0);
  EXPECT_GT(run.report.fresh_share, 0.9);
}

// The other zones are so far that the race alone would bring all back in a second.
TEST(Zones, SitesGoHomeOneByOne) {
  const auto at_home = [](int from_s, int for_s) {
    const Simulated run(shops(10, {10, 50, 50},
                              fmt::format(R"(
      warmup_s = {}
      duration_s = {}
      faults = [{{kind = "line_down", target = "za", at_s = 5, for_s = 7}}])",
                                          from_s, for_s)));
    EXPECT_GT(run.report.fresh_share, 0.9);
    return share_at(run, "za");
  };
  EXPECT_THAT(at_home(17, 1), testing::AllOf(testing::Gt(0.05), testing::Lt(0.75)));
  EXPECT_EQ(at_home(27, 1), 1);
}

TEST(Zones, RobotsThatStartedWithoutTheirNearestZoneFindIt) {
  const Simulated run(shops(2, {10, 25, 25}, R"(
    warmup_s = 30
    duration_s = 2
    faults = [{kind = "line_down", target = "za", at_s = 3, for_s = 5},
              {kind = "kill", target = "trays0", at_s = 3, for_s = 1}, {kind = "kill", target = "trays1", at_s = 3, for_s = 1}])"));
  EXPECT_EQ(share_at(run, "za"), 1);
}

TEST(Zones, ARobotWhoseFirstHandshakesAreLostIsSoonHome) {
  const Simulated run(shops(2, {10, 25, 25}, R"(
    warmup_s = 13
    duration_s = 1
    faults = [{kind = "line_down", target = "za", at_s = 3, for_s = 2.8},
              {kind = "kill", target = "trays0", at_s = 3, for_s = 1}, {kind = "kill", target = "trays1", at_s = 3, for_s = 1}])"));
  EXPECT_EQ(share_at(run, "za"), 1);
}

TEST(Zones, OfZonesThatAreAsNearEachSiteTakesOne) {
  std::set<std::string> used;
  for (int seed = 1; seed <= 4; ++seed) {
    const Simulated run(
        shops(1, {20, 21, 22}, fmt::format("seed = {}\nwarmup_s = 6\nduration_s = 2", seed)));
    for (const auto& [hub, share] : run.report.relays) used.insert(hub);
  }
  EXPECT_EQ(used.size(), 1);
  const Simulated many(shops(12, {20, 21, 22}, "warmup_s = 6\nduration_s = 1"));
  for (const std::string_view zone : {"za", "zb", "zc"}) EXPECT_LT(share_at(many, zone), 0.75);
}

// Two hubs steer this many robots, since one takes at most 600.
TEST(Zones, OnlyAVeryLargeSiteIsSpreadOverHubs) {
  const auto busier_hubs_share = [](int first, int second) {
    const Simulated run(fmt::format(R"(
      warmup_s = 9
      duration_s = 1
      places = [{{name = "za"}}, {{name = "c0", relays = 0}}, {{name = "c1", relays = 0}}, {{name = "c2", relays = 0}}]
      paths = [{{between = ["za", "c0"]}}, {{between = ["za", "c1"]}}, {{between = ["za", "c2"]}}]
      robots = [{{name = "a", place = "c0", count = {0}, frame_kb = 1}}, {{name = "b", place = "c1", count = {1}, frame_kb = 1}},
                {{name = "c", place = "c2", count = {1}, frame_kb = 1}}]
      servers = [{{place = "za", count = 2, median_ms = 60}}])",
                                    first, second));
    return std::max(share_at(run, "za-relays:0"), share_at(run, "za-relays:1"));
  };
  EXPECT_LT(busier_hubs_share(620, 1), 0.6);
  EXPECT_GT(busier_hubs_share(210, 210), 0.66);
}

TEST(Zones, AHoldThatAZoneMissedBindsThereWhenItReturns) {
  const Simulated run(shops(2, {10, 25, 25}, R"(
    warmup_s = 10
    duration_s = 18
    faults = [{kind = "line_down", target = "za", at_s = 5, for_s = 7}, {kind = "wipe", target = "trays0", at_s = 11, for_s = 1}]
    orders = [{at_s = 6, verb = "hold", target = "trays0", place = "zb"}])"));
  EXPECT_EQ(run.report.places.at("c0").metres, 0);
  EXPECT_GT(run.report.places.at("c1").metres, 25);
  EXPECT_GT(share_at(run, "za"), 0.1);
}

}  // namespace
}  // namespace leash::sim
