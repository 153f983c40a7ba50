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

TEST(Shrink, KeepsOnlyTheFaultThatMatters) {
  const std::string culprit = fault("kill", "pickers");
  const Trial trial{kFleet,
                    {fault("pause", "pool:1", "for_s = 1"), culprit, fault("kill", "relays:0")}};
  EXPECT_THAT(shrink(trial).value().faults, ElementsAre(culprit));
}

TEST(Search, GivesInOrderTheVerdictsThatReplaysGive) {
  std::uint64_t expected = 5;
  ASSERT_TRUE(run(
      {.first_seed = 5, .trials = 3, .jobs = 2}, [&](std::uint64_t seed, const Verdict& verdict) {
        EXPECT_EQ(seed, expected++);
        EXPECT_GT(verdict.metres, 0);
        EXPECT_EQ(verdict.metres, judge(draw_trial(seed), log::rig::ScratchFolder().path()).metres);
      }));
  EXPECT_EQ(expected, 8);
}

}  // namespace
}  // namespace leash::search
