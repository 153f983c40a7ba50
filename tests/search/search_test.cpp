#include "lab/search/search.h"

#include <gmock/gmock.h>

#include <set>

#include "lab/scenario/scenario.h"
#include "log/rig/files.h"

namespace leash::search {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

const std::string kFleet = R"(
  warmup_s = 0
  duration_s = 9
  limits = {expire_after_ms = 1500}
  robots = [{count = 4, frame_kb = 1}]
  servers = [{count = 8, tail_share = 0}]
)";

std::string fault(std::string_view kind, std::string_view target, std::string_view more = "") {
  return fmt::format("[[faults]]\nat_s = 2\nkind = '{}'\ntarget = '{}'\n{}\n", kind, target, more);
}

std::string failure_of(const Trial& trial) {
  return judge(trial, log::rig::ScratchFolder().path()).failure;
}

TEST(Trial, IsAValidScenarioAndTogetherTheyHoldEveryFaultAtEveryStep) {
  std::set<lab::FaultKind> kinds;
  std::set<std::pair<lab::FaultKind, lab::Step>> ambushes;
  for (std::uint64_t seed = 1; seed <= 600; ++seed) {
    const Result<lab::Scenario> scenario = lab::parse_scenario(draw_trial(seed).text());
    ASSERT_TRUE(scenario) << seed << ": " << scenario.error().message;
    for (const lab::Fault& fault : scenario->faults) {
      kinds.insert(fault.kind);
      EXPECT_LT(fault.at + fault.lasts.value_or(1h) + 9s, scenario->end());
    }
    for (const lab::Ambush& ambush : scenario->ambushes)
      ambushes.emplace(ambush.fault.kind, ambush.step);
    const auto landscape = lab::parse_scenario(draw_trial(seed, Property::kRadiosAndPlaces).text());
    ASSERT_TRUE(landscape) << seed << ": " << landscape.error().message;
    EXPECT_TRUE(landscape->has_media() && !scenario->has_media());
    for (const lab::Fault& fault : landscape->faults) {
      if (strikes_medium(fault.kind)) kinds.insert(fault.kind);
    }
  }
  EXPECT_EQ(kinds.size(), lab::kFaultNames.size());
  EXPECT_EQ(ambushes.size(), 7 * lab::kStepNames.size());
}

// A fault with no end stands in for a node that fails to recover.
TEST(Judge, SeesAFleetOrARobotThatStaysDown) {
  EXPECT_EQ(failure_of({kFleet, {fault("kill", "relays", "for_s = 1")}}), "");
  EXPECT_THAT(failure_of({kFleet, {fault("kill", "pickers")}}), StartsWith("slow recovery"));
  EXPECT_THAT(failure_of({kFleet, {fault("kill", "pickers:2")}}), StartsWith("left behind"));
  EXPECT_THAT(failure_of({kFleet, {fault("local_stop", "pickers", "for_s = 1.2\nevery_s = 2")}}),
              StartsWith("lasting slowness"));
}

TEST(Trial, OfABatchingPoolThatRestartsWholeRecovers) {
  EXPECT_EQ(failure_of(draw_trial(7710041)), "");
}

TEST(Shrink, KeepsOnlyTheFaultThatMatters) {
  const std::string culprit = fault("kill", "pickers");
  const Trial trial{kFleet,
                    {fault("pause", "pool:1", "for_s = 1"), culprit, fault("kill", "relays:0")}};
  EXPECT_THAT(shrink(trial).value().faults, ElementsAre(culprit));
}

TEST(Pair, IsValidAndMixesLimitsInOneFleet) {
  int mixed = 0;
  for (std::uint64_t seed = 1; seed <= 700; ++seed) {
    const Pair pair = draw_pair(static_cast<Property>(1 + seed % kComparisons), seed);
    const Result<lab::Scenario> variant = lab::parse_scenario(pair.variant);
    ASSERT_TRUE(variant) << seed << ": " << variant.error().message;
    EXPECT_TRUE(lab::parse_scenario(pair.reference)) << seed;
    EXPECT_NE(pair.variant, pair.reference);
    const std::vector<lab::RobotGroup>& groups = variant->robots;
    mixed += groups.front().limits.expire_after != groups.back().limits.expire_after ? 1 : 0;
  }
  EXPECT_GT(mixed, 100);
}

TEST(Trial, OfPodsIsValidAndStrikesSingleGpus) {
  std::set<lab::FaultKind> kinds;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const auto scenario = lab::parse_scenario(draw_trial(seed, Property::kPods).text());
    ASSERT_TRUE(scenario) << seed << ": " << scenario.error().message;
    for (const lab::Fault& fault : scenario->faults) {
      if (fault.strikes_only_model(fault.named.first)) kinds.insert(fault.kind);
    }
    for (const Property property : {Property::kPooling, Property::kBadGpu}) {
      const Pair pair = draw_pair(property, seed);
      EXPECT_TRUE(lab::parse_scenario(pair.reference)) << seed;
      EXPECT_GT(lab::parse_scenario(pair.variant).value().servers[0].pod, 1) << seed;
    }
  }
  EXPECT_EQ(kinds.size(), 5);
}

std::string fleet_of(std::string_view robots, std::string_view servers) {
  return fmt::format("warmup_s = 3\nduration_s = 6\nrobots = [{}]\nservers = [{}]", robots,
                     servers);
}

std::string failure_of(const Pair& pair) {
  return compare(pair, 1, log::rig::ScratchFolder().path()).value().failure;
}

// Each variant is made worse in truth, which stands in for a scheduler that wastes it.
TEST(Compare, SeesWhatAChangeCosts) {
  const std::string robots = "{count = 3, frame_kb = 1, limits = {expire_after_ms = 1000}}";
  const std::string servers = "{count = 6, tail_share = 0}";
  const std::string reference = fleet_of(robots, servers);
  EXPECT_EQ(failure_of({Property::kOneMoreServer, reference, reference}), "");
  EXPECT_THAT(failure_of({Property::kOneMoreServer, reference, fleet_of(robots, "{count = 1}")}),
              StartsWith("lost metres"));
  EXPECT_THAT(failure_of({Property::kUselessServers, fleet_of(robots, "{count = 1}"),
                          fleet_of(robots, "{count = 1}, {name = 'useless', count = 3}")}),
              StartsWith("useless work"));
  EXPECT_THAT(failure_of({Property::kPinnedRobots, "",
                          fleet_of(robots + ", {name = 'pinned', count = 1, model_version = 'x'}",
                                   servers)}),
              StartsWith("pinned robots lag"));
}

TEST(Search, GivesInOrderTheVerdictsThatReplaysGive) {
  std::uint64_t expected = 5;
  ASSERT_TRUE(
      run({.first_seed = 5, .seeds = 3, .jobs = 2}, [&](Case drawn, const Verdict& verdict) {
        EXPECT_EQ(drawn.seed, expected++);
        EXPECT_GT(verdict.metres, 0);
        EXPECT_EQ(verdict.metres, judge(drawn, log::rig::ScratchFolder().path()).metres);
      }));
  EXPECT_EQ(expected, 8);
}

TEST(Search, TriesEveryPropertyUnlessToldWhich) {
  std::set<Property> tried;
  for (std::uint64_t seed = 1; seed <= 32; ++seed) {
    for (const Case drawn : Search().cases_of(seed)) tried.insert(drawn.property);
  }
  EXPECT_EQ(tried.size(), kPropertyNames.size());
  EXPECT_EQ(Search{.properties = {Property::kBatching}}.cases_of(1).at(0).property,
            Property::kBatching);
}

}  // namespace
}  // namespace leash::search
