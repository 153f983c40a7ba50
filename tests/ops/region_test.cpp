#include "ops/metrics.h"
#include "ops/scene.h"

namespace leash::ops {
namespace {

// The scene's servers are replicas of one pool, which sites share.
class Pooled : public Scene {
 protected:
  Pooled() {
    first_servers(20, [](ServerState& server) {
      server.set_pool("zone");
      server.set_shared(true);
      server.set_slots(1);
    });
    next();
  }

  void drop_last_server() {
    for (RelayState& one : *states_.mutable_relays()) one.mutable_servers()->RemoveLast();
    for (int round = 0; round < 8; ++round) next();
  }

  // The site "york" is the scene, and "leeds" is the scene as it was before the `change`.
  Json region_after(const auto& change) {
    const States before = states_;
    change();
    region_.update(now_ += 1s, 0, {{"leeds", {before}}, {"york", {states_}}});
    return region_json(region_);
  }

  Region region_;
};

TEST_F(Pooled, ADeadReplicaIsLostCapacityUntilAnotherTakesItsPlace) {
  ServerState replacement = relay(0).servers(19);
  drop_last_server();
  EXPECT_EQ(next_verdict(), "warning capacity_lost");
  EXPECT_THAT(words_, testing::HasSubstr("zone has lost 1 of its 20 slots"));
  EXPECT_EQ(monitor_.fleet().servers.size(), 19);
  replacement.set_name("new");
  *relay(0).add_servers() = replacement;
  EXPECT_EQ(next_verdict(), "well none");
  now_ += 30s;  // A drain before then would have made it a rollout.
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_EQ(monitor_.fleet().registry.servers().size(), 20);
}

TEST_F(Pooled, AReplicaThatDrainedIsNoLoss) {
  relay(0).mutable_servers(19)->set_leaving(true);
  next();
  drop_last_server();
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(Pooled, SitesWithTheSameNamesAndDifferentKeyringsAreWell) {
  const Json json = region_after([&] {
    for (RelayState& one : *states_.mutable_relays()) one.set_keyring_digest("ffffffff");
  });
  EXPECT_EQ(json["verdict"]["words"], "80 robots at 2 sites, and 1 shared pool, are up.");
  EXPECT_EQ(json["pools"][0]["servers"], 20);
}

TEST_F(Pooled, ACutLineIsNamedAndIsNoLossToThePool) {
  const Json json = region_after(
      [&] { first_servers(20, [](ServerState& server) { server.set_silent_ms(4000); }); });
  EXPECT_THAT(json["verdict"]["words"].get<std::string>(),
              testing::StartsWith("york: The site's line is cut"));
  EXPECT_EQ(json["sites"][0]["name"], "york");
  EXPECT_EQ(json["pools"][0]["lost_slots"], 0);
  EXPECT_THAT(region_metrics(region_),
              testing::HasSubstr(R"(site_line{state="cut",site="york"} 1)"));
}

TEST_F(Pooled, ADeadPoolIsNoCutLine) {
  first_servers(20, [](ServerState& server) { server.set_silent_ms(4000); });
  const Json json = region_after([] {});
  EXPECT_EQ(json["verdict"]["cause"], "pools_silent");
  for (const Json& site : json["sites"]) EXPECT_EQ(site["line"], "silent");
}

TEST_F(Pooled, ADeadPoolIsOneFindingAndShowsWithItsLostSlots) {
  each_robot([](RobotState& robot) {
    robot.set_motion(wire::WAITING);
    robot.set_cause(wire::NO_SERVERS);
    robot.set_waited_ms(5000);
  });
  next();
  for (const char* pool : {"", "zone"}) {
    first_servers(20, [&](ServerState& server) {
      server.set_pool(pool);
      server.set_silent_ms(4000);
    });
    const Json json = region_after([] {});
    EXPECT_EQ(json["findings"].size(), 1) << json["findings"];
    EXPECT_THAT(json["verdict"].dump(), testing::HasSubstr("has lost 20 of its 20 slots"));
    ASSERT_EQ(json["pools"].size(), 1);
    EXPECT_EQ(json["pools"][0]["lost_slots"], 20);
  }
}

TEST_F(Pooled, SilentRobotsCountInASitesRankAndItsShareWithAPlan) {
  const auto silence = [](States states, int count, wire::Motion motion) {
    for (int i = 0; i < count; ++i) {
      RobotState& robot = *states.mutable_relays(i % 2)->mutable_robots(i / 2);
      robot.set_silent_ms(4000);
      robot.set_motion(motion);
    }
    return Poll{states};
  };
  each_robot([](RobotState& robot) {
    robot.mutable_rates()->set_wanting_share(1);
    robot.mutable_rates()->set_fresh_share(1);
  });
  for (const wire::Motion motion : {wire::DRIVING, wire::PARKED}) {
    Region region;
    region.update(
        now_, 0, {{"aston", silence(states_, 12, motion)}, {"york", silence(states_, 30, motion)}});
    const Json worst = region_json(region)["sites"][0];
    EXPECT_EQ(worst["name"], "york");
    EXPECT_EQ(worst["fresh_share"], motion == wire::DRIVING ? 0.25 : 1);
  }
}

TEST_F(Pooled, AnotherSitesOtherPoolShowsNoCutLine) {
  const Json json = region_after([&] {
    first_servers(20, [](ServerState& server) {
      server.set_pool("other");
      server.set_silent_ms(4000);
    });
  });
  EXPECT_EQ(json["sites"][0]["line"], "silent");
}

TEST_F(Pooled, ASiteWantsNoMoreReplicasThanItMayBorrow) {
  relay(0).add_wanted()->set_slots(30);
  relay(0).mutable_site()->set_max_slots(8);
  EXPECT_EQ(slots_wanted(states_)["v1"].all, 30);
  EXPECT_EQ(slots_wanted(states_)["v1"].elastic, 8);
  relay(0).mutable_servers(0)->set_shared(false);
  EXPECT_EQ(slots_wanted(states_)["v1"].elastic, 30);
}

TEST_F(Pooled, SlotsThatDriveNobodyNeitherDrawTheNeedNorMeetIt) {
  relay(0).add_wanted()->set_slots(4);
  first_servers(15, [](ServerState& server) {
    server.set_model_version("v2");
    server.set_health(kCold);
  });
  EXPECT_EQ(slots_wanted(states_)["v1"].elastic, 4);
  first_servers(20, [](ServerState& server) {
    server.set_model_version("v1");
    server.clear_pool();
    server.set_lent(1);
    server.set_health(kSlow);
  });
  EXPECT_EQ(slots_wanted(states_)["v1"].elastic, 4);
}

TEST_F(Pooled, CallsThatThePathLosesAreLateAndAThinLineGoesBeforeThem) {
  first_servers(20, [](ServerState& server) {
    server.set_health(static_cast<std::uint32_t>(relay::ServerHealth::kUnreached));
    server.set_unwell_ms(5000);
  });
  EXPECT_EQ(next_verdict(), "fault calls_late");
  first_servers(20, [](ServerState& server) { server.set_round_trip_us(30'000); });
  EXPECT_EQ(next_verdict(), "fault line_thin");
}

TEST_F(Pooled, ASiteIsNotWellOnTheWordOfAnothersRelays) {
  for (RelayState& one : *states_.mutable_relays()) one.mutable_site()->set_name("leeds");
  const Json json = region_after([] {});
  EXPECT_EQ(json["verdict"]["cause"], "wrong_site");
  EXPECT_EQ(json["sites"][0]["name"], "york");
  EXPECT_EQ(json["findings"].size(), 1);
}

TEST_F(Pooled, ReplicasWithOneNameNeedNoNewKey) {
  relay(0).mutable_servers(3)->set_doubled(true);
  EXPECT_EQ(next_verdict(), "fault key_doubled");
  EXPECT_THAT(words_, testing::HasSubstr("its own `replica`"));
}

TEST_F(Pooled, ALineIsThinOnlyIfMostServersQueue) {
  const auto queue = [](ServerState& server) { server.set_round_trip_us(30'000); };
  EXPECT_EQ(region_after([&] { first_servers(8, queue); })["verdict"]["cause"], "none");
  const Json json = region_after([&] { first_servers(20, queue); });
  EXPECT_EQ(json["verdict"]["cause"], "line_thin");
  EXPECT_EQ(json["sites"][0]["line"], "thin");
  EXPECT_EQ(json["sites"][1]["line"], "well");
}

TEST_F(Pooled, ALineIsThinWhicheverRelayItsLossesStrike) {
  RelayState& standby = *states_.add_relays() = relay(0);
  standby.set_name("standby");
  standby.clear_robots();
  for (RelayState* struck : {&relay(0), &standby}) {
    const auto lose = [&](float share) {
      for (ServerState& server : *struck->mutable_servers()) server.set_loss(share);
    };
    EXPECT_THAT(region_after([&] { lose(0.3F); }).dump(), testing::HasSubstr("line_thin"))
        << struck->name();
    lose(0);
  }
}

TEST_F(Pooled, ASitesOwnPageHasTheVerdictThatTheRegionGivesIt) {
  for (RelayState& one : *states_.mutable_relays()) one.mutable_site()->set_name("leeds");
  region_after([] {});
  EXPECT_EQ(region_.find("york")->findings().front().cause, "wrong_site");
}

TEST_F(Pooled, ASharedLossHidesNoLossOfASitesOwn) {
  first_servers(1, [](ServerState& server) { server.set_silent_ms(4000); });
  first_servers(20, [](ServerState& server) { server.set_known_ms(60'000); });
  const Json json = region_after([&] {
    for (int i = 0; i < 10; ++i) {
      ServerState& own = *relay(0).add_servers() = relay(0).servers(0);
      own.set_name("own" + std::to_string(i));
      own.set_pool("local");
      own.set_shared(false);
    }
  });
  EXPECT_EQ(json["verdict"]["level"], "fault");
  EXPECT_EQ(json["findings"].size(), 2) << json["findings"];
  EXPECT_THAT(json["findings"].dump(), testing::HasSubstr("york: The pool local has lost 10"));
}

TEST_F(Pooled, ASiteThatNeverHeardThePoolIsCutOffUnlessItMayNotBorrow) {
  first_servers(20, [](ServerState& server) { server.set_known_ms(60'000); });
  const Json json = region_after([&] {
    first_servers(20, [](ServerState& server) {
      server.clear_pool();
      server.clear_shared();
    });
    relay(0).mutable_site()->set_name("york");
    relay(0).mutable_site()->set_planned_slots(4);
    relay(0).mutable_site()->set_max_slots(100);
  });
  EXPECT_EQ(json["verdict"]["cause"], "line_cut");
  Monitor alone;
  relay(0).set_short_of_slots(true);
  alone.update(now_, 0, {states_});
  EXPECT_EQ(alone.findings().front().cause, "pools_silent");
  relay(0).mutable_site()->set_max_slots(0);
  alone.update(now_ + 1s, 0, {states_});
  EXPECT_EQ(alone.findings().front().cause, "pool_short");
}

TEST_F(Pooled, ASharedServerAtTheSiteHidesNoCutLine) {
  first_servers(20, [](ServerState& server) { server.set_known_ms(60'000); });
  for (const int each : {0, 1}) relay(each).mutable_servers(19)->set_pool("shed");
  const Json json = region_after(
      [&] { first_servers(19, [](ServerState& server) { server.set_silent_ms(4000); }); });
  EXPECT_EQ(json["sites"][0]["line"], "cut");
  EXPECT_EQ(json["findings"].size(), 1) << json["findings"];
}

TEST_F(Pooled, NorDoesANearReplicaOfTheSamePool) {
  first_servers(19, [](ServerState& server) { server.set_least_round_trip_us(20'000); });
  const Json json = region_after(
      [&] { first_servers(19, [](ServerState& server) { server.set_silent_ms(4000); }); });
  EXPECT_EQ(json["sites"][0]["line"], "cut");
}

TEST_F(Pooled, ASiteWithNoRelayRanksWorst) {
  for (RobotState& one : *relay(0).mutable_robots()) one.set_silent_ms(4000);
  region_.update(now_, 0, {{"hull", {states_}}, {"york", {}}});
  ASSERT_EQ(region_.find("hull")->findings().front().level, Level::kFault);
  EXPECT_EQ(region_json(region_)["verdict"]["cause"], "no_relay");
}

TEST_F(Pooled, AFarewellThatOneSiteHeardHoldsForTheRegion) {
  first_servers(20, [](ServerState& server) { server.set_known_ms(3'600'000); });
  first_servers(1, [](ServerState& server) { server.set_boot(7); });
  States leeds = states_;
  leeds.mutable_relays(0)->mutable_servers(0)->set_leaving(true);
  region_.update(now_, 0, {{"leeds", {leeds}}, {"york", {}}});
  for (RelayState& one : *leeds.mutable_relays()) one.mutable_servers()->DeleteSubrange(0, 1);
  region_.update(now_ += 5min, 0, {{"leeds", {leeds}}, {"york", {}}});
  first_servers(1, [](ServerState& server) { server.set_silent_ms(300'000); });
  region_.update(now_ += 1s, 0, {{"leeds", {leeds}}, {"york", {states_}}});
  EXPECT_EQ(region_json(region_)["verdict"]["cause"], "none");
}

// Whether each new replica comes before the old one drains.
class Rollout : public Pooled, public testing::WithParamInterface<bool> {
 protected:
  void start(const std::string& name) {
    for (RelayState& one : *states_.mutable_relays()) {
      (*one.add_servers() = one.servers(0)).set_name(name);
    }
    for (int round = 0; round < 5; ++round) next();
  }
  void drain_first() {
    first_servers(1, [](ServerState& server) { server.set_leaving(true); });
    next();
    for (RelayState& one : *states_.mutable_relays()) one.mutable_servers()->DeleteSubrange(0, 1);
    for (int round = 0; round < 60; ++round) next();
  }
};

TEST_P(Rollout, MakesUpForNoDeadReplica) {
  drop_last_server();
  for (const char* name : {"new-1", "new-2"}) {
    if (GetParam()) start(name);
    drain_first();
    if (!GetParam()) start(name);
    EXPECT_EQ(next_verdict(), "warning capacity_lost");
  }
  start("replacement");
  EXPECT_EQ(next_verdict(), "well none");
  now_ += 1min;
  drain_first();
  EXPECT_EQ(next_verdict(), "well none") << "the pool has been scaled down";
}

// A drain's last heartbeat can come after that of a replica that died a moment later.
TEST_F(Rollout, IsNotAssumedForADrainThatEndedBeforeTheDeathWasFound) {
  for (RelayState& one : *states_.mutable_relays()) one.mutable_servers()->RemoveLast();
  drain_first();
  EXPECT_EQ(next_verdict(), "warning capacity_lost");
  start("replacement");
  EXPECT_EQ(next_verdict(), "well none");
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutASurge, Rollout, testing::Bool());

}  // namespace
}  // namespace leash::ops
