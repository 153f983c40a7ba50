// Shipped robots, relays and servers at sites that hold slots which they cannot use.
#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "relay/relay.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash {
namespace {

class Loans : public testing::Test {
 protected:
  // Its relays do not know each other. By default it has one, of its own name.
  void add_site(wire::Site site) {
    if (site.relays.empty()) site.relays = {site.name};
    for (const std::string& name : site.relays) {
      rig::Port& port = board_.add(name, wire::Role::kRelay);
      const relay::Options options{.name = name, .address = name};
      port.plug(
          relays_.try_emplace(name, board_.now(), options, port, stable_hash(name)).first->second);
    }
    sites_.push_back(std::move(site));
  }

  // With neither relays nor sites, all sites share it.
  rig::TestServer& add_server(Duration latency, const std::string& version = "v1",
                              server::Options options = {}) {
    options.name = fmt::format("gpu-{}", servers_.size());
    if (options.relays.empty() && options.sites.empty()) options.sites = sites_;
    rig::TestServer& host = servers_.emplace_back(board_, options);
    host.latency = latency;
    host.output = [version](std::uint64_t) {
      wire::ModelOutput output = rig::straight_ahead();
      output.mutable_version()->set_name(version);
      return output;
    };
    host.warm_up(version);
    return host;
  }

  rig::TestRobot& add_robot(const std::string& relay, const std::string& version = "",
                            const std::string& fallback = "") {
    rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("robot-{}", robots_.size()),
                                                 guard::Limits{}, std::vector{relay});
    robot.frame_period = 66'667us;
    robot.pilot().set_pin(board_.now(), {version, fallback});
    robot.pilot().set_instruction(board_.now(), "go");
    board_.run_for(7ms);
    return robot;
  }

  double metres_in(Duration time, rig::TestRobot& robot) {
    const auto before = robot.pilot().tally().driven_um;
    board_.run_for(time);
    return static_cast<double>(robot.pilot().tally().driven_um - before) / 1e6;
  }

  // In the mean over 20 s.
  double borrowed(const std::vector<std::string>& relays, const std::string& version = "v1") {
    constexpr int kLooks = 200;
    double sum = 0;
    for (int look = 0; look < kLooks; ++look) {
      board_.run_for(100ms);
      for (const std::string& name : relays) {
        for (const relay::ServerView& server : relays_.at(name).view(board_.now()).servers)
          sum += server.shared && server.model_version.starts_with(version) ? server.lent : 0;
      }
    }
    return sum / kLooks;
  }

  void expect_reserve_once_own_servers(const std::function<void(rig::TestServer&)>& go_bad) {
    add_site({.name = "leeds", .planned_slots = 1});
    add_site({.name = "york", .planned_slots = 1, .reserved_slots = 1});
    for (int i = 0; i < 3; ++i) add_server(50ms, "v1", {.relays = {"york"}});
    for (int i = 0; i < 2; ++i) add_server(250ms);
    for (int i = 0; i < 3; ++i) add_robot("leeds");
    rig::TestRobot& robot = add_robot("york");
    EXPECT_GT(metres_in(15s, robot), 10);
    ASSERT_EQ(borrowed({"york"}), 0);
    std::for_each_n(servers_.begin(), 3, go_bad);
    board_.run_for(10s);
    EXPECT_GT(metres_in(20s, robot), 4);
    EXPECT_GT(borrowed({"york"}), 0.9);
  }

  rig::Switchboard board_;
  std::vector<wire::Site> sites_;
  std::map<std::string, relay::Relay> relays_;
  std::deque<rig::TestServer> servers_;
  std::deque<rig::TestRobot> robots_;
};

TEST_F(Loans, ASiteAtItsCapTradesAServerThatIsTooSlow) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 1});
  rig::TestServer& first = add_server(50ms);
  rig::TestRobot& robot = add_robot("york");
  EXPECT_GT(metres_in(10s, robot), 5);
  rig::TestServer& second = add_server(700ms);
  for (int turn = 0; turn < 3; ++turn) {
    std::swap(first.latency, second.latency);
    board_.run_for(10s);
    EXPECT_GT(metres_in(15s, robot), 13) << turn;
    EXPECT_LT(borrowed({"york"}), 1.05);
  }
}

TEST_F(Loans, OwnServersThatAreTooSlowKeepNoSiteFromItsReserve) {
  expect_reserve_once_own_servers([](rig::TestServer& own) { own.latency = 700ms; });
}

TEST_F(Loans, OwnServersWhosePlansAreInvalidKeepNoSiteFromItsReserve) {
  expect_reserve_once_own_servers([](rig::TestServer& own) {
    own.output = [](std::uint64_t) { return rig::straight_ahead(9); };
  });
}

TEST_F(Loans, IdleSlotsOfAnotherVersionUseUpNoReserve) {
  add_site({.name = "leeds", .planned_slots = 1.8});
  add_site({.name = "york", .planned_slots = 3, .reserved_slots = 3});
  for (int i = 0; i < 4; ++i) add_server(250ms);
  for (int i = 0; i < 4; ++i) add_robot("york", "v1");
  board_.run_for(15s);
  for (int i = 0; i < 4; ++i) add_server(250ms, "v2");
  for (int i = 0; i < 2; ++i) add_robot("leeds", "v2");
  board_.run_for(15s);
  for (int i = 0; i < 4; ++i) robots_[i].pilot().set_pin(board_.now(), {"v2"});
  EXPECT_GT(metres_in(15s, robots_[0]), 0);
  EXPECT_GT(borrowed({"york"}, "v2"), 2.8);
}

TEST_F(Loans, ACanaryReachesEverySiteBesideALargePool) {
  for (const char* name : {"a", "b", "c", "d", "e", "f", "g"}) add_site({.name = name});
  for (int i = 0; i < 6; ++i) {
    add_server(50ms, "v1", {.sites = {sites_.begin(), sites_.begin() + 4}});
    add_server(50ms, "v1", {.sites = {sites_.begin() + 4, sites_.end()}});
  }
  board_.run_for(3s);
  add_server(50ms, "v2");
  board_.run_for(5s);
  for (const wire::Site& site : sites_) {
    rig::TestRobot& robot = add_robot(site.name, "v2");
    EXPECT_GT(metres_in(10s, robot), 1) << site.name;
    robot.pilot().set_instruction(board_.now(), "");
  }
}

TEST_F(Loans, RelaysThatDoNotHearEachOtherShareTheirSitesCap) {
  add_site({.name = "york", .relays = {"a", "b"}, .planned_slots = 2, .max_slots = 2});
  for (int i = 0; i < 4; ++i) add_server(250ms);
  for (const char* relay : {"a", "b", "a", "b"}) add_robot(relay);
  board_.run_for(15s);
  EXPECT_NEAR(borrowed({"a", "b"}), 2, 0.1);
  for (rig::TestRobot& robot : robots_) EXPECT_GT(robot.pilot().tally().driven_um, 0);
}

TEST_F(Loans, AndItsPlan) {
  add_site({.name = "york", .relays = {"a", "b"}, .planned_slots = 4});
  add_site({.name = "leeds", .planned_slots = 12});
  for (int i = 0; i < 16; ++i) add_server(250ms);
  for (int i = 0; i < 8; ++i) {
    for (const char* relay : {"a", "b", "leeds", "leeds"}) add_robot(relay);
  }
  board_.run_for(20s);
  EXPECT_NEAR(borrowed({"a", "b"}), 4.5, 1.6);
}

TEST_F(Loans, ARobotWhosePinFailsGetsASlotOfItsFallback) {
  add_site({.name = "york", .planned_slots = 8});
  rig::TestServer& canary = add_server(80ms, "v2", {.slots = 4});
  rig::TestRobot& robot = add_robot("york", "v2", "v1");
  EXPECT_GT(metres_in(10s, robot), 5);
  add_server(80ms, "v1", {.slots = 4});
  board_.run_for(5s);
  canary.output = [](std::uint64_t) { return fail("broken"); };
  board_.run_for(5s);
  EXPECT_GT(metres_in(10s, robot), 9);
}

TEST_F(Loans, ButOneThatItsFallbackRejectsTooLeavesACappedSiteItsSlot) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 1});
  for (const char* version : {"v1", "v2"}) {
    rig::TestServer& host = add_server(80ms, version, {.slots = 2});
    host.output = [&host, sound = host.output](std::uint64_t frame) -> server::RowOutput {
      if (host.last_seen.instruction() == "go") return sound(frame);
      return tl::unexpected(server::Failure({"no"}, server::Failure::kRejected));
    };
  }
  rig::TestRobot& robot = add_robot("york", "v2");
  EXPECT_GT(metres_in(10s, robot), 5);
  add_robot("york", "v2", "v1").pilot().set_instruction(board_.now(), "bad");
  EXPECT_GT(metres_in(120s, robot), 0.9 * 120);
}

TEST_F(Loans, NorDoesAPinThatWasNeverTimedKeepTheSlotFromAFallback) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 1});
  add_server(80ms, "v1", {.slots = 4});
  rig::TestRobot& robot = add_robot("york", "v2", "v1");
  EXPECT_GT(metres_in(10s, robot), 5);
  rig::TestServer& pinned = add_server(80ms, "v2", {.slots = 4});
  const auto sound = std::exchange(pinned.output, [](std::uint64_t) {
    return tl::unexpected(server::Failure({"no"}, server::Failure::kRejected));
  });
  board_.run_for(3s);
  pinned.output = sound;
  board_.run_for(20s);
  EXPECT_GT(metres_in(60s, robot), 50);
}

TEST_F(Loans, ASiteAtItsCapTradesAServerWhoseInputsNoRobotHas) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 1});
  add_server(80ms, "v1", {.slots = 2, .tasks = wire::Offer::WITHOUT_GOAL}).output =
      [](std::uint64_t) {
        return tl::unexpected(server::Failure({"no goals"}, server::Failure::kRejected));
      };
  rig::TestRobot& robot = add_robot("york");
  robot.pilot().set_instruction(board_.now(), "go there", "a goal");
  EXPECT_EQ(metres_in(10s, robot), 0);
  add_server(80ms, "v1", {.slots = 2});
  board_.run_for(10s);
  EXPECT_GT(metres_in(10s, robot), 8);
}

TEST_F(Loans, AlsoIfARobotOfAnotherPinHasThem) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 2});
  add_server(80ms, "v1", {.slots = 4, .tasks = wire::Offer::WITHOUT_GOAL}).output =
      [](std::uint64_t) {
        return tl::unexpected(server::Failure({"no goals"}, server::Failure::kRejected));
      };
  add_robot("york", "v1").pilot().set_instruction(board_.now(), "go there", "a goal");
  add_robot("york", "v2");
  board_.run_for(10s);
  for (const char* version : {"v1", "v2"}) add_server(80ms, version, {.slots = 2});
  board_.run_for(20s);
  for (rig::TestRobot& robot : robots_) EXPECT_GT(metres_in(10s, robot), 8);
}

TEST_F(Loans, ASiteAtItsCapTradesAServerWhosePlansAreInvalid) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 1});
  rig::TestServer& first = add_server(80ms);
  rig::TestRobot& robot = add_robot("york");
  EXPECT_GT(metres_in(10s, robot), 5);
  add_server(80ms);
  board_.run_for(5s);
  first.output = [](std::uint64_t) { return rig::straight_ahead(30); };
  board_.run_for(10s);
  EXPECT_GT(metres_in(10s, robot), 8);
  EXPECT_LT(borrowed({"york"}), 1.05);
}

TEST_F(Loans, PinsTakeTurnsUnderACap) {
  add_site({.name = "york", .planned_slots = 1, .max_slots = 1});
  for (const char* version : {"v1", "v2", "v3"}) {
    add_server(80ms, version, {.slots = 4});
    add_robot("york", version);
  }
  board_.run_for(10s);
  EXPECT_LT(borrowed({"york"}, ""), 1.2);
  for (rig::TestRobot& robot : robots_) EXPECT_GT(metres_in(60s, robot), 2);
}

TEST_F(Loans, ASiteWhoseCallsAllFailLeavesThePoolToOthers) {
  add_site({.name = "leeds", .planned_slots = 8});
  add_site({.name = "york", .planned_slots = 1});
  for (int i = 0; i < 4; ++i) {
    rig::TestServer& host = add_server(250ms, "v1", {.slots = 2});
    host.output = [&host](std::uint64_t) {
      host.latency = host.last_seen.instruction() == "search" ? 600ms : 250ms;
      return rig::straight_ahead();
    };
    add_robot("leeds");
  }
  rig::TestRobot& robot = add_robot("york");
  EXPECT_GT(metres_in(15s, robot), 1);
  robot.pilot().set_instruction(board_.now(), "search");
  board_.run_for(20s);
  EXPECT_LT(borrowed({"york"}), 2.2);
  robot.pilot().set_instruction(board_.now(), "go");
  board_.run_for(10s);
  EXPECT_GT(metres_in(15s, robot), 3);
}

}  // namespace
}  // namespace leash
