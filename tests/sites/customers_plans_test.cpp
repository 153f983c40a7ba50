// One customer's demand grows, beside others' that does not.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

constexpr int kOthers = 6;

// Six shops of six robots, and the customer "big", on a pod in each of two zones. `robots` are the
// keys of big's groups.
std::string estate_with(const std::vector<std::string>& robots, int gpus_a_zone = 3,
                        std::string_view faults = "", int zones_apart_ms = 6) {
  std::string text = fmt::format(R"(
    warmup_s = 10
    duration_s = 12
    faults = [{}]
    [[paths]]
    between = ["za", "zb"]
    round_trip_ms = {}
  )",
                                 faults, zones_apart_ms);
  for (const std::string_view zone : {"za", "zb"}) {
    text += fmt::format(R"(
      [[places]]
      name = "{0}"
      [[servers]]
      name = "{0}-gpus"
      place = "{0}"
      count = {1}
      pod = {1}
      median_ms = 42
      batch_curve = [42, 56, 66, 79, 87]
      sigma = 0.03
    )",
                        zone, gpus_a_zone);
  }
  const auto add_site = [&](const std::string& name, int home, const auto& groups) {
    text += fmt::format("[[places]]\nname = '{}'\nrelays = 0\n", name);
    for (const int zone : {0, 1}) {
      text += fmt::format("[[paths]]\nbetween = ['{}', 'z{}']\nround_trip_ms = {}\n", name,
                          "ab"[zone], zone == home ? 10 : 25);
    }
    for (std::size_t group = 0; group < groups.size(); ++group) {
      text += fmt::format(
          "[[robots]]\nname = '{0}-{1}'\nplace = '{0}'\ntrip_m = [99]\nframe_kb = 2\n{2}\n", name,
          group, groups[group]);
    }
  };
  for (int shop = 0; shop < kOthers; ++shop)
    add_site(fmt::format("c{}", shop), shop % 2, std::vector<std::string>{"count = 6"});
  add_site("big", 0, robots);
  return text;
}

double others_metres(const Simulated& run) {
  return run.report.metres - run.report.places.at("big").metres;
}

// Luck moves the others' metres in one run by over 1%, so their loss is that of four runs. Returns
// the report of the first.
audit::Report expect_only_its_plan(const std::string& grown_estate) {
  std::vector<audit::Report> reports;
  double before = 0;
  double after = 0;
  for (int seed = 1; seed <= 4; ++seed) {
    const std::string seeded = fmt::format("seed = {}\n", seed);
    const Simulated usual(seeded + estate_with({"count = 20"}));
    const Simulated grown(seeded + grown_estate);
    EXPECT_GT(others_metres(usual), 0.9 * kOthers * 6 * 12);
    EXPECT_GT(grown.report.places.at("big").metres, 0.6 * usual.report.places.at("big").metres);
    before += others_metres(usual);
    after += others_metres(grown);
    reports.push_back(grown.report);
  }
  EXPECT_GT(after, 0.98 * before);
  return reports.front();
}

TEST(CustomersPlans, FourTimesTheRobotsCostOthersLittleWhateverTheirWeights) {
  expect_only_its_plan(estate_with({"count = 76\nweight = 0.21", "count = 4\nweight = 1000"}));
}

// These are the weights that `leash keys` gives by default.
TEST(CustomersPlans, RobotsThatAreAddedShareThePlanEvenlyWithTheFirst) {
  const auto groups =
      expect_only_its_plan(estate_with({"count = 20", "count = 60\nweight = 0.25"})).groups;
  EXPECT_NEAR(groups.at("big-1").metres / groups.at("big-0").metres, 3, 1);
}

TEST(CustomersPlans, RobotsAtTwoHubsHaveOnePlanBetweenThem) {
  expect_only_its_plan(
      estate_with({"count = 40\nweight = 0.25", "count = 40\nweight = 0.25"}, 3,
                  "{kind = 'cut', target = 'za-relays', from = 'big-1', at_s = 0}"));
}

TEST(CustomersPlans, RobotsThatNeedFourTimesTheCallsCostOthersLittle) {
  const Simulated usual(estate_with({"count = 20"}));
  const Simulated grown(estate_with({"count = 20\ncamera_ms = 280"}));
  EXPECT_GT(others_metres(grown), 0.98 * others_metres(usual));
  EXPECT_GT(grown.report.places.at("big").metres, 10);
}

TEST(CustomersPlans, ACustomerBeyondItsPlanLosesNothingWhileThePoolHasRoom) {
  const Simulated run(estate_with({"count = 40\nweight = 0.1"}, 6));
  EXPECT_GT(run.report.places.at("big").metres, 0.95 * 40 * 12);
}

TEST(Hubs, AllSteerWherePodsFormTheBatches) {
  const Simulated run(estate_with({"count = 1"}, 4));
  EXPECT_GT(run.report.relays.size(), 2);
  EXPECT_EQ(run.report.relay_moves, 0);
}

TEST(Homes, MostFramesStayInTheZoneOfTheirHub) {
  const Simulated run(estate_with({"count = 1"}, 4, "", 18));
  double calls = 0;
  double near = 0;
  const records::Reader records = run.records();
  for (int shop = 0; shop < kOthers; ++shop) {
    for (int robot = 0; robot < 6; ++robot) {
      const records::RobotRecords own = records.read(fmt::format("c{}-0:{}", shop, robot)).value();
      for (const records::Answer& answer : own.answers) {
        ++calls;
        near += answer.server.starts_with(shop % 2 == 0 ? "za" : "zb") ? 1 : 0;
      }
    }
  }
  EXPECT_GT(near / calls, 0.65);
}

}  // namespace
}  // namespace leash::sim
