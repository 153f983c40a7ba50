// Simulated fleets under orders, and the judge of those.
#include <gmock/gmock.h>

#include "audit/doctor.h"
#include "lab/search/order_judge.h"
#include "lab/search/search.h"
#include "log/rig/files.h"
#include "sim/simulated.h"

namespace leash::search {
namespace {

const std::string kOrderedFleet = R"(
  warmup_s = 0
  duration_s = 24
  limits = {expire_after_ms = 1500}
  relays = {count = 2}
  robots = [{count = 6, frame_kb = 1}]
  servers = [{count = 8, tail_share = 0}]
  [[orders]]
  verb = "hold"
  target = "pickers:0-2"
  at_s = 5
)";

std::string outage(std::string_view kind, std::string_view target, int at_s, int for_s) {
  return fmt::format("[[faults]]\nkind = '{}'\ntarget = '{}'\nat_s = {}\nfor_s = {}\n", kind,
                     target, at_s, for_s);
}

bool drove(const sim::Simulated& run, int robot, Duration from, Duration to) {
  return std::ranges::any_of(run.records().read(fmt::format("pickers:{}", robot)).value().motors,
                             [&](const records::Motor& row) {
                               return row.source == records::Source::kPlan && from <= row.at &&
                                      row.at < to;
                             });
}

TEST(OrderedFleet, BrakesWithinATenthOfASecondAndDrivesOnOnceLifted) {
  const sim::Simulated run(kOrderedFleet + "for_s = 10\n");
  EXPECT_EQ(judge_orders(audit::Run::open({run.dir()}).value()), "");
  for (int robot = 0; robot < 6; ++robot) {
    EXPECT_TRUE(drove(run, robot, 0s, 5s) && drove(run, robot, 15s, 18s));
    EXPECT_EQ(drove(run, robot, 5100ms, 15s), robot > 2);
  }
}

TEST(OrderedFleet, OfAnEstateIsHeldOnlyWhereTheKeyReaches) {
  const std::string estate = R"(
    warmup_s = 0
    duration_s = 8
    places = [{name = "zone"}, {name = "shop", relays = 0}, {name = "mall", relays = 0}]
    paths = [{between = ["zone", "shop"]}, {between = ["zone", "mall"]}]
    robots = [{count = 1, place = "shop"}, {name = "carts", count = 1, place = "mall"}]
    servers = [{count = 4, place = "zone"}]
    [[orders]]
    verb = "hold"
    at_s = 5
    place = "zone"
  )";
  for (const std::string site : {"shop", "mall"}) {
    const sim::Simulated run(fmt::format("{}site = '{}'", estate, site));
    EXPECT_EQ(judge_orders(audit::Run::open({run.dir()}).value()), "");
    EXPECT_EQ(drove(run, 0, 5500ms, 8s), site == "mall");
  }
  for (const char* slip : {"site = 'zone'", "site = 'shop'\ntarget = 'carts'"})
    EXPECT_FALSE(lab::parse_scenario(estate + slip)) << slip;
}

TEST(OrderedFleet, IsHeldWhileItsRelayShedsHandshakes) {
  const sim::Simulated run(R"(
    warmup_s = 0
    duration_s = 5
    limits.expire_after_ms = 1500
    relays = {count = 1, cpu_factor = 60}
    robots = {count = 100, frame_kb = 4}
    servers = {count = 50}
    orders = [{at_s = 3, verb = "hold"}])");
  bool any_drove = false;
  for (int robot = 0; robot < 100; ++robot) {
    any_drove |= drove(run, robot, 2500ms, 3s);
    EXPECT_FALSE(drove(run, robot, 3500ms, 5s));
  }
  EXPECT_TRUE(any_drove);
}

TEST(OrderedFleet, StaysHeldByWhicheverKindOfNodeKeepsItsDisk) {
  for (const std::string_view keeper : {"relays:0", "pool", "pickers"}) {
    std::string text = kOrderedFleet;
    for (const std::string_view nodes : {"relays:0", "pool", "pickers"}) {
      text += outage(nodes == keeper ? "power_loss" : "wipe", nodes, 7, 1);
    }
    // Without the other relay, a relay cannot tell that it has missed nothing.
    for (const bool other_returns : {false, true}) {
      const sim::Simulated run(text + (other_returns ? outage("wipe", "relays:1", 7, 1)
                                                     : outage("kill", "relays:1", 7, 30)));
      EXPECT_EQ(judge_orders(audit::Run::open({run.dir()}).value()).value(), "") << keeper;
      EXPECT_FALSE(drove(run, 0, 5100ms, 24s)) << keeper;
      EXPECT_EQ(drove(run, 5, other_returns ? 9s : 8s, 16s), other_returns) << keeper;
    }
  }
}

TEST(OrderJudge, ALiftCountsForItsOwnTickOnlyOnceTheOperatorHasBegunIt) {
  audit::Doctor run("[[orders]]\nverb = 'hold'\ntarget = 'pickers'\nat_s = 2\nfor_s = 2\n");
  Tick lifted = 0;
  run.change_log([&](const log::Record& record) {
    if (record.has_orders()) lifted = record.tick();
  });
  const auto lifting =
      std::ranges::find(run.host.orders, records::Order::Event::kLifting, &records::Order::event);
  ASSERT_NE(lifting, run.host.orders.end());
  const std::vector<records::Motor> rows = run.robot().motors;
  const auto with_a_plan_on = [&](Tick tick, Duration at) {
    run.robot().motors = rows;
    for (records::Motor& row : run.robot().motors) {
      if (row.tick != tick) continue;
      row.source = records::Source::kPlan;
      row.at = at;
    }
    run.save();
    return judge_orders(audit::Run::open({run.dir()}).value()).value();
  };
  EXPECT_EQ(with_a_plan_on(lifted, lifting->at), "");
  EXPECT_THAT(with_a_plan_on(lifted, lifting->at - 1us), testing::HasSubstr("hold ignored"));
  EXPECT_THAT(with_a_plan_on(lifted - 1, lifting->at), testing::HasSubstr("hold ignored"));
}

// An area binds a robot at its edge only now and then. The limit's records serve to show that.
TEST(OrderJudge, ABrakeBeginsAnewOnlyIfAPlanDroveBetweenTwoSpellsOfAHold) {
  audit::Doctor run(R"(
    [[orders]]
    verb = "hold"
    area = [-99, -99, 99, -99, 99, 99, -99, 99]
    at_s = 1
    [[orders]]
    verb = "limit"
    to = 0.5
    at_s = 6
    for_s = 0.1)");
  Tick freed = 0;
  Tick held = 0;
  run.change_log([&](log::Record& record) {
    if (!record.has_orders()) return;
    held = record.tick();
    if (record.orders().orders_size() < 2) return;
    freed = record.tick();
    record.mutable_orders()->clear_orders();
  });
  ASSERT_THAT(held - freed, testing::AllOf(testing::Gt(1), testing::Lt(10)));
  const std::vector<records::Motor> rows = run.robot().motors;
  const auto with = [&](Tick planned, Tick moving) {
    run.robot().motors = rows;
    for (records::Motor& row : run.robot().motors) {
      if (row.tick == planned) row.source = records::Source::kPlan;
      if (row.tick == moving) row.velocity.linear_um_s = 1000;
    }
    run.save();
    return judge_orders(audit::Run::open({run.dir()}).value()).value();
  };
  EXPECT_EQ(with(freed + 1, held + 2), "");
  EXPECT_EQ(with(held, held + 15), "");
  EXPECT_THAT(with(held, held + 16), testing::HasSubstr("hold ignored"));
  EXPECT_THAT(with(-1, held + 2), testing::HasSubstr("hold ignored"));
  EXPECT_THAT(with(held + 1, -1), testing::HasSubstr("hold ignored"));
}

// A stop with no end stands in for a robot that ignores the lift.
TEST(OrderTrial, FailsIfARobotStandsOnAfterALift) {
  const auto failure_with = [](const std::string& more) {
    return judge(Trial::from_text(R"(warmup_s = 0
duration_s = 24
limits = {expire_after_ms = 1500}
robots = [{count = 4, frame_kb = 1, trip_m = [99]}]
servers = [{count = 8, tail_share = 0}]
[[orders]]
verb = "hold"
target = "pickers:0"
at_s = 3
)" + more),
                 log::rig::ScratchFolder().path())
        .failure;
  };
  const std::string stands = "[[faults]]\nkind = 'local_stop'\ntarget = 'pickers:0'\nat_s = 4\n";
  EXPECT_EQ(failure_with(stands), "");
  EXPECT_EQ(failure_with("for_s = 8\n"), "");
  EXPECT_THAT(failure_with("for_s = 8\n" + stands), testing::StartsWith("left behind"));
}

TEST(OrderTrial, IsAValidScenario) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    const auto scenario = lab::parse_scenario(draw_trial(seed, Property::kOrders).text());
    ASSERT_TRUE(scenario) << seed << ": " << scenario.error().message;
    EXPECT_FALSE(scenario->orders.empty());
  }
}

}  // namespace
}  // namespace leash::search
