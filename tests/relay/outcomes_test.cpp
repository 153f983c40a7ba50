// What a relay counts of each model version's calls, live or as a shadow.
#include <gtest/gtest.h>

#include <deque>

#include "relay/relay.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

wire::ModelOutput made_by(const std::string& version, float speed = 1) {
  wire::ModelOutput output = rig::straight_ahead(speed);
  output.mutable_version()->set_name(version);
  return output;
}

class Counted : public testing::Test {
 protected:
  Counted() {
    port_.plug(relay_);
    robot_.frame_period = 66'667us;
    robot_.pilot().set_instruction(board_.now(), "go");
  }

  void TearDown() override { EXPECT_GT(robot_.pilot().tally().driven_um, 1'000'000); }

  rig::TestServer& serve(const wire::ModelOutput& plan, bool shadow = false) {
    server::Options options{fmt::format("s{}", servers_.size()), {"a"}};
    options.slots = 2;
    options.shadow = shadow;
    rig::TestServer& host = servers_.emplace_back(board_, options);
    host.latency = 150ms;
    load(host, plan);
    return host;
  }

  static void load(rig::TestServer& host, const wire::ModelOutput& plan) {
    host.output = [=](std::uint64_t) { return plan; };
    host.warm_up(plan.version().name());
  }

  View view_after(Duration time) {
    board_.run_for(time);
    return relay_.view(board_.now());
  }

  rig::Switchboard board_;
  rig::Port& port_ = board_.add("a", wire::Role::kRelay);
  Relay relay_{board_.now(), Options{.name = "a", .address = "a", .relays = {"a"}}, port_, 1};
  rig::TestRobot robot_{board_, "r", guard::Limits{}, std::vector<std::string>{"a"}};
  std::deque<rig::TestServer> servers_;
};

TEST_F(Counted, ACanarysInvalidPlansAreItsOwn) {
  int calls = 0;
  serve(made_by("v1")).output = [&](std::uint64_t) {
    return ++calls % 3 == 0 ? made_by("v2", 30) : made_by("v1");
  };
  auto outcomes = view_after(20s).outcomes;
  EXPECT_EQ(outcomes["v1"].invalid, 0);
  EXPECT_GT(outcomes["v2"].invalid, 10);
}

TEST_F(Counted, TheVersionsThatServeOutlastManyOldOnes) {
  rig::TestServer& live = serve(made_by("old"));
  for (int version = 0; version < 80; ++version, board_.run_for(2s)) {
    load(live, made_by(fmt::format("old {}", version)));
  }
  for (const char* version : {"new 1", "new 2"}) {
    load(live, made_by(version));
    board_.run_for(10s);
  }
  auto outcomes = view_after(1s).outcomes;
  EXPECT_EQ(outcomes.size(), 64);
  EXPECT_GT(outcomes["new 1"].planned, 10);
  EXPECT_GT(outcomes["new 2"].planned, 10);
}

TEST_F(Counted, AShadowsPlansThatEndBeforeTheyArriveAreUnusable) {
  serve(made_by("live"));
  serve(made_by("long"), /*shadow=*/true);
  wire::ModelOutput brief = made_by("brief");
  brief.set_step_us(5'000);
  serve(brief, /*shadow=*/true);
  const auto shadows = view_after(20s).shadows;
  const auto& counts = shadows.at({"brief", "live"}).counts;
  EXPECT_GT(counts[ShadowView::kCalls], 10);
  EXPECT_EQ(counts[ShadowView::kUnusable], counts[ShadowView::kCalls]);
  EXPECT_EQ(shadows.at({"long", "live"}).counts[ShadowView::kUnusable], 0);
}

TEST_F(Counted, AShadowThatTakesSecondsIsLate) {
  serve(made_by("live"));
  rig::TestServer& slow = serve(made_by("slow"), /*shadow=*/true);
  slow.latency = 3500ms;
  slow.can_cancel = false;
  const auto counts = view_after(30s).shadows.at({"slow", "live"}).counts;
  EXPECT_GT(counts[ShadowView::kCalls], 3);
  EXPECT_EQ(counts[ShadowView::kLate], counts[ShadowView::kCalls]);
  EXPECT_EQ(counts[ShadowView::kUnusable], 0);
}

}  // namespace
}  // namespace leash::relay
