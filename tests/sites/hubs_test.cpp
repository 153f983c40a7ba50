// Simulated customers, whose places have no relays.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

constexpr std::string_view kEstate = R"(
  warmup_s = 5
  duration_s = 10
  places = [{name = "za"}, {name = "zb"}, {name = "own"}, {name = "c1", relays = 0}, {name = "c2", relays = 0}]
  paths = [{between = ["za", "zb"], round_trip_ms = 10}, {between = ["own", "za"], round_trip_ms = 10},
           {between = ["c1", "za"], round_trip_ms = 30}, {between = ["c1", "zb"], round_trip_ms = 10},
           {between = ["c2", "za"], round_trip_ms = 10}, {between = ["c2", "own"], round_trip_ms = 1}]
  robots = [{name = "trays", place = "c1", count = 3, trip_m = [99]},
            {name = "tugs", place = "c2", count = 3, trip_m = [99]},
            {name = "pickers", place = "own", count = 3, trip_m = [99]}]
  servers = [{name = "a", place = "za", count = 4, median_ms = 60}, {name = "b", place = "zb", count = 4, median_ms = 60}]
)";

TEST(Hubs, ACustomersRobotHasItsSitesKeyAndIsToldOfEachZoneThatItReaches) {
  const lab::Scenario scenario = lab::parse_scenario(std::string(kEstate)).value();
  const auto told = [&](std::string_view node, auto list) {
    std::vector<std::string> names;
    for (const lab::NodeIndex relay : (scenario.*list)(scenario.find(node).value_or(0)))
      names.push_back(scenario.nodes[relay].name);
    return fmt::format("{}", fmt::join(names, " "));
  };
  const std::string all = "za-relays:0 za-relays:1 zb-relays:0 zb-relays:1";
  EXPECT_EQ(told("trays:1", &lab::Scenario::first_relays), all);
  EXPECT_EQ(told("tugs:1", &lab::Scenario::first_relays), "za-relays:0 za-relays:1");
  EXPECT_EQ(told("zb-relays:1", &lab::Scenario::first_hubs), all);
  EXPECT_EQ(told("own-relays:1", &lab::Scenario::first_hubs), "");
  EXPECT_EQ(scenario.identity(1).name, "c1/trays:1");
  EXPECT_EQ(scenario.identity(1).site, "c1");
  EXPECT_EQ(scenario.identity(scenario.find("pickers:0").value_or(0)).site, "");
}

TEST(Hubs, CustomersDriveBesideASiteWithItsOwnRelays) {
  const Simulated run{std::string(kEstate)};
  EXPECT_EQ(run.report.broken_promises, 0);
  for (const std::string place : {"c1", "c2", "own"})
    EXPECT_GT(run.report.places.at(place).metres, 25) << place;
}

TEST(Hubs, ARobotFindsItsNearestZoneAndAnotherWhenThatIsCutOff) {
  const auto wanting_s = [](const Simulated& run, const std::string& zone) {
    double sum = 0;
    for (const auto& [relay, share] : run.report.relays)
      sum += relay.starts_with(zone) ? share.wanting_s : 0;
    return sum;
  };
  const Simulated calm{std::string(kEstate)};
  EXPECT_NEAR(wanting_s(calm, "za"), 30, 1);
  EXPECT_NEAR(wanting_s(calm, "zb"), 30, 1);
  const Simulated cut(std::string(kEstate) +
                      "faults = [{kind = 'line_down', target = 'zb', at_s = 3}]");
  EXPECT_GT(cut.report.places.at("c1").metres, 15);
}

TEST(Hubs, TheVendorHoldsOneCustomerAndTakesOverAnothersRobot) {
  const Simulated run(std::string(kEstate) + R"(
    orders = [{at_s = 2, verb = "hold", target = "trays", place = "zb"}]
    persons = [{name = "persons", target = "tugs:0", at_s = 6, v = 0.3, place = "za"}])");
  EXPECT_EQ(run.report.broken_promises, 0);
  EXPECT_EQ(run.report.places.at("c1").metres, 0);
  EXPECT_GT(run.report.places.at("c2").metres, 15);
  EXPECT_GT(run.records().read("tugs:0").value().commands.size(), 20);
}

TEST(Hubs, AScenarioTakesFiveThousandPlaces) {
  std::string text = "[[servers]]\nplace = 'zone'\n[[places]]\nname = 'zone'\n";
  for (int place = 0; place < 5000; ++place) {
    text += fmt::format(
        "[[places]]\nname = 'c{0}'\nrelays = 0\n[[paths]]\nbetween = ['c{0}', 'zone']\n[[radios]]\n"
        "name = 'w{0}'\nplace = 'c{0}'\ncells = 1\ncrowded_cells = 0\n[[robots]]\nname = "
        "'r{0}'\nplace = 'c{0}'\ncount = 1\n",
        place);
  }
  EXPECT_EQ(lab::parse_scenario(text).value().identity(4999).name, "c4999/r4999:0");
}

}  // namespace
}  // namespace leash::sim
