// What a scenario says of radios and places, and what it may not.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <filesystem>

#include "base/time.h"
#include "lab/world/body.h"

namespace leash::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

const std::string kRegion = R"(
  places = [{name = "a", shares_servers = false}, {name = "b", relays = 1}, {name = "c", relays = 0},
            {name = "zone", relays = 0}]
  paths = [{between = ["a", "b"]}, {between = ["a", "zone"]}, {between = ["b", "zone"]}, {between = ["b", "c"]}]
  radios = [{name = "a-wifi", place = "a"}, {name = "b-wifi", place = "b"}, {name = "a-5g", place = "a"}]
  servers = [{name = "own", place = "a", count = 1}, {name = "far", place = "zone", count = 1}]
)";

std::string error_of(const std::string& text) {
  const Result<Scenario> scenario = parse_scenario(text, "s.toml");
  return scenario ? "" : scenario.error().message;
}

TEST(Keys, ARobotHasEveryRadioOfItsPlaceUnlessItNamesSome) {
  const Scenario scenario = parse_scenario(kRegion + R"(robots = [{name = "all", place = "a"},
    {name = "some", place = "a", radios = ["a-5g", "a-wifi"]}, {name = "none", place = "a", radios = []}])")
                                .value();
  EXPECT_THAT(scenario.robots[0].radios, ElementsAre(0, 2));
  EXPECT_THAT(scenario.robots[1].radios, ElementsAre(2, 0));
  EXPECT_THAT(scenario.robots[2].radios, ElementsAre());
}

TEST(Keys, ANodeIsGivenOnlyTheRelaysThatItsConfigWouldList) {
  const Scenario scenario =
      parse_scenario(kRegion +
                     "robots = [{name = 'near', place = 'a'}, {name = 'remote', place = 'c'}]")
          .value();
  const auto relays_of = [&](std::string_view node) {
    std::vector<std::string> names;
    for (const NodeIndex relay : scenario.first_relays(scenario.find(node).value_or(0))) {
      names.push_back(scenario.nodes[relay].name);
    }
    return names;
  };
  for (const std::string_view node : {"near:5", "a-relays:1", "own:0"}) {
    EXPECT_THAT(relays_of(node), UnorderedElementsAre("a-relays:0", "a-relays:1")) << node;
  }
  EXPECT_THAT(relays_of("remote:0"), ElementsAre("b-relays:0"));
  const auto sites_of = [&](std::string_view server) {
    std::vector<std::string> sites;
    const auto name = [&](NodeIndex relay) { return scenario.nodes[relay].name; };
    for (const wire::Site& site : scenario.sites_of(scenario.find(server).value_or(0), name)) {
      sites.push_back(fmt::format("{} at {}", site.name, fmt::join(site.relays, " ")));
    }
    return sites;
  };
  EXPECT_THAT(sites_of("far:0"), ElementsAre("a at a-relays:0 a-relays:1", "b at b-relays:0"));
  EXPECT_THAT(sites_of("own:0"), ElementsAre());
  EXPECT_EQ(scenario.resolve("relays").value().size(), 3);
}

TEST(Keys, ServersThatAreNotSharedServeNoRobotOfAnotherPlace) {
  const Scenario scenario = parse_scenario(R"(
    places = [{name = "keeps", shares_servers = false}, {name = "has-none", relays = 1, shares_servers = false},
              {name = "yard", relays = 0}]
    paths = [{between = ["yard", "keeps"]}, {between = ["yard", "has-none"]}]
    robots = [{place = "yard"}]
    servers = [{place = "keeps"}])")
                                .value();
  EXPECT_THAT(scenario.first_relays(0), ElementsAre(scenario.places[1].relays.first));
}

TEST(Keys, WithNoPlacesARelayThatJoinsLateIsGivenEveryFounder) {
  const Scenario scenario = parse_scenario("relays = {count = 5, join_at_s = [9]}").value();
  EXPECT_EQ(scenario.first_relays(scenario.relays.nodes.end - 1).size(), 5);
  EXPECT_EQ(scenario.first_relays(0).size(), 3);
}

TEST(Keys, EveryShippedScenarioLoads) {
  int loaded = 0;
  for (const auto& file :
       std::filesystem::recursive_directory_iterator(LEASH_SOURCE_DIR "/scenarios")) {
    if (file.is_directory()) continue;
    const Result<Scenario> scenario = load_scenario(file);
    EXPECT_TRUE(scenario) << scenario.error().message;
    ++loaded;
  }
  EXPECT_GT(loaded, 40);
}

TEST(Keys, AnErrorGivesFileLineKeyAndMend) {
  const std::string fleet = kRegion + "robots = [{place = 'a'}]\n";
  const auto fault = [](std::string_view keys) {
    return fmt::format("faults = [{{at_s = 1, {}}}]\n", keys);
  };
  for (const auto& [text, error] : std::vector<std::pair<std::string, std::string>>{
           {"[[radios]]\ncell = 3", R"(s.toml:2: radios.cell: unknown key; did you mean "cells"?)"},
           {"[[radios]]\ncells = 3\ncrowded_cells = 4", "s.toml:3: radios.crowded_cells: "},
           {"radios = [{cells = 60000}, {name = 'b', cells = 60000}]", "cells in all"},
           {"[[radios]]\nmbit_s = []", "s.toml:2: radios.mbit_s: must list some"},
           {"[[radios]]\n[[radios]]", R"(radios.name: "wifi" is taken)"},
           {"[[radios]]\n[[robots]]\nradios = ['wif']",
            R"(s.toml:3: robots.radios: no radio is named "wif"; did you mean "wifi"?)"},
           {"[[radios]]\n[[robots]]\nradios = ['wifi', 'wifi']", "twice"},
           {fault("kind = 'radio_down', target = 'wifi', every_s = 1e-5") + "[[radios]]",
            "s.toml:1: faults.every_s: must be at least 0.1"},
           {"[[robots]]\nradios = ['wifi']", "add a [[radios]] table"},
           {"[[robots]]\nplace = 'a'",
            "s.toml:2: robots.place: no place is named \"a\"; add a [[places]]"},
           {"[[robots]]\npast_frames_apart_ms = 100", "has no effect without past_frames"},
           {"[[robots]]\nframe_kb = 100\npast_frames = 5", "frame_kb: is over 512"},
           {"[[places]]\n[[robots]]", R"(robots.place: missing; add a line like place = "site-0")"},
           {"[[places]]\n[[places]]", R"("site-0" is taken)"},
           {"[[places]]\nrelays = 0", "no place has a relay"},
           {"[[places]]\nrelays = 0\nshares_servers = false", "s.toml:3: places.shares_servers: "},
           {"[[places]]\nreserved_slots = -1", "s.toml:2: places.reserved_slots: "},
           {"[[places]]\n[[paths]]\nbetween = ['site-0', 'site-0']",
            "s.toml:3: paths.between: must be two different"},
           {"[[paths]]\nbetween = ['a', 'b']", "add a [[places]] table"},
           {"places = [{}, {name = 'b'}]\npaths = [{between = ['b', 'site-0']}, {between = "
            "['site-0', 'b']}]",
            "already have a path"},
           {kRegion + "robots = [{place = 'a', radios = 'b-wifi'}]", "is at another place"},
           {kRegion + "robots = [{place = 'a', name = 'b-relays'}]", "is taken"},
           {fleet + "relays.count = 3", "relays.count: has no effect beside [[places]]"},
           {fleet + fault("kind = 'radio_down', target = 'a-wifi:20'"), "whose 20 cells"},
           {fleet + fault("kind = 'radio_down'"), R"(like target = "a-wifi:0")"},
           {fleet + fault("kind = 'line_down', target = 'zon'"), R"(did you mean "zone"?)"},
           {fleet + fault("kind = 'line_rate', target = 'a'"), "faults.to: missing"},
           {fleet + fault("kind = 'line_down', target = 'a', at_step = 'synced'"),
            "goes only with"},
           {fleet + fault("kind = 'kill', target = 'a-relay'"), R"(did you mean "a-relays"?)"},
           {fault("kind = 'radio_down', target = 'wifi:0'"), "add a [[radios]] table"}}) {
    EXPECT_THAT(error_of(text), HasSubstr(error)) << text;
  }
}

// Trips of 60 s and dwells of 47 s in the mean, so 56% are on a trip at any moment. A random moment
// leaves (60^2 + 40^2 / 12) / 120 = 31.1 m of a trip, and (47^2 + 46^2 / 12) / 94 = 25.4 s of a
// dwell.
TEST(MidCycle, RobotsStartAsInTheMiddleOfAShift) {
  const Scenario scenario =
      parse_scenario(
          "robots = {count = 5000, trip_m = [40, 80], dwell_s = [24, 70], mid_cycle = true}")
          .value();
  struct Sums : Witness {
    void see(const records::Trip& trip) override {
      if (trip.at > 0s) {
        dwelt_s += to_seconds(trip.at);
      } else {
        ++driving;
        left_m += static_cast<double>(trip.to_goal_um) / 1e6;
      }
    }
    double driving = 0;
    double left_m = 0;
    double dwelt_s = 0;
  } sums;
  for (NodeIndex robot = 0; robot < 5000; ++robot) Body(scenario, robot).advance(70s, sums);
  EXPECT_NEAR(sums.driving / 5000, 0.56, 0.02);
  EXPECT_NEAR(sums.left_m / sums.driving, 31.1, 1);
  EXPECT_NEAR(sums.dwelt_s / (5000 - sums.driving), 25.4, 1);
}

}  // namespace
}  // namespace leash::lab
