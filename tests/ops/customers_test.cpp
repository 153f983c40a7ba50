// An estate's hubs are one fleet, whose robots are at customers' sites.
#include "ops/fleet/customers.h"

#include "ops/metrics.h"
#include "ops/status.h"
#include "scene.h"

namespace leash::ops {
namespace {

using testing::HasSubstr;
using testing::Not;

// Each hub is a zone, with a keyring of its own. The first has the sites c0 to c4, of 4 robots
// each.
class Estate : public Scene {
 protected:
  Estate() {
    for (int number = 0; RelayState & hub : *states_.mutable_relays()) {
      hub.set_zone("zone-" + hub.name());
      hub.set_keyring_digest(hub.name());
      for (RobotState& one : *hub.mutable_robots())
        one.set_name(fmt::format("c{}/{}", number++ / 4, one.name()));
    }
    std::destroy_at(&monitor_);
    std::construct_at(&monitor_);
    for (int round = 0; round < 3; ++round) next();
  }

  void silence(std::initializer_list<int> places) {
    for (const int place : places) robot(place).set_silent_ms(3000);
  }
  Json account_of(const std::string& site, const std::vector<std::string>& silent_hubs = {}) {
    control_room::Accounts accounts{.site = site, .silent_hubs = silent_hubs};
    for (const RelayState& hub : states_.relays()) {
      auto all = accounts_in(hub);
      accounts.given.push_back(all.at(all.contains(site) ? site : "").SerializeAsString());
    }
    return Json::parse(customer_status(accounts, {.json = true, .all = true})->text);
  }
};

TEST_F(Estate, ZonesMayDifferInTheirKeyringsAndTheHubsOfOneMayNot) {
  EXPECT_EQ(next_verdict(), "well none");
  relay(1).set_zone(relay(0).zone());
  EXPECT_EQ(next_verdict(), "warning keyrings_differ");
}

TEST_F(Estate, AZoneThatIsNoCustomersHomeIsNotCutOff) {
  RelayState& far = *states_.add_relays() = relay(1);
  far.set_name("c");
  far.set_zone("zone-c");
  far.set_standbys(0);
  far.clear_robots();
  for (RelayState& hub : *states_.mutable_relays()) hub.add_directory()->set_name("c");
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(Estate, TheSitesWithMostRobotsOutOfWorkComeFirst) {
  robot(0).mutable_telemetry()->set_log_hours_left(1);
  silence({4, 12, 13, 14, 16, 17});
  const Json customers = next()["customers"];
  EXPECT_EQ(customers["count"], 10);
  std::vector<std::string> names;
  for (const Json& one : customers["in_trouble"]["first"]) names.push_back(one["name"]);
  EXPECT_THAT(names, testing::ElementsAre("c3", "c4", "c1", "c0"));
  EXPECT_THAT(std::string(customers["in_trouble"]["first"][0]["trouble"]),
              testing::StartsWith("3 of 4 robots out of work. c3/a22: "));
}

TEST_F(Scene, ASlashInANameMakesNoCustomerAtASiteWithItsOwnRelays) {
  robot(0).set_name("hall/7");
  EXPECT_EQ(next()["customers"]["count"], 0);
}

TEST_F(Estate, ACustomerIsToldOfItsOwnRobotsAlone) {
  silence({4});
  *relay(0).mutable_missing()->add_robots() = robot(4);
  relay(0).mutable_missing()->mutable_robots(0)->set_name("c1/gone");
  (*relay(1).add_signed_off() = robot(4)).set_name("c10/left");
  const Json sound = account_of("c0");
  EXPECT_EQ(sound["verdict"]["level"], "well");
  EXPECT_EQ(sound["all_robots"].size(), 4);
  for (const char* others : {"c1", "c5", "s10", "v1", "zone-"}) {
    EXPECT_THAT(sound.dump(), Not(HasSubstr(others)));
    EXPECT_THAT(accounts_in(relay(0)).at("c0").SerializeAsString(), Not(HasSubstr(others)));
  }
  const Json struck = account_of("c1");
  EXPECT_EQ(struck["verdict"]["cause"], "robots_unheard");
  EXPECT_EQ(struck["all_robots"].size(), 5);
  EXPECT_EQ(account_of("c0", {"c"})["verdict"]["level"], "unknown");
  EXPECT_EQ(account_of("c77")["verdict"]["cause"], "no_robots");
}

TEST_F(Estate, ARobotThatOnlyAHubsDiskOrAStandbyRemembersIsMissed) {
  const auto remember = [&](int hub, const std::string& name, int boot, int silent_s) {
    wire::OrderReport::Robot* gone = relay(hub).add_unlinked();
    gone->set_name(name);
    gone->set_boot(boot);
    gone->set_silent_ms(1000 * silent_s);
    return gone;
  };
  // One has moved to the other hub, one signed off there, and one did so in a later boot.
  remember(1, robot(0).name(), 77, 0);
  remember(0, "c0/left", 1, 5)->set_from_file(true);
  remember(1, "c0/left", 1, 60)->set_signed_off(true);
  remember(0, "c0/mended", 1, 90);
  remember(1, "c0/mended", 2, 60)->set_signed_off(true);
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_EQ(account_of("c0")["verdict"]["level"], "well");

  remember(0, "c1/dead", 1, 60)->set_signed_off(true);
  remember(1, "c1/dead", 2, 5)->set_from_file(true);
  EXPECT_EQ(account_of("c1")["robots_in_trouble"]["first"][0]["trouble"],
            "unheard for 5 s or more");
  EXPECT_EQ(account_of("c1", {"c"})["verdict"]["level"], "unknown");
  EXPECT_THAT(account_of("c0").dump(), Not(HasSubstr("dead")));
  EXPECT_EQ(next_verdict(), "warning robots_unheard");
}

// Hub 0 was down for the second boot, and dates what its file says from its own start.
TEST_F(Estate, WhatAHubsFileSaysOfAnEarlierBootHidesNoDeathAndRaisesNoAlarm) {
  const auto remember = [&](int hub, const std::string& name, int boot, bool signed_off) {
    wire::OrderReport::Robot* gone = relay(hub).add_unlinked();
    gone->set_name(name);
    gone->set_boot(boot);
    gone->set_from_file(hub == 0);
    gone->set_silent_ms(hub == 0 ? 5000 : 60'000);
    gone->set_signed_off(signed_off);
    return gone;
  };
  remember(0, "c0/left", 1, false);
  remember(1, "c0/left", 2, true);
  remember(1, "c0/left", 1, false)->set_elsewhere(true);
  EXPECT_EQ(account_of("c0")["verdict"]["level"], "well");

  remember(0, "c1/dead", 1, true);
  remember(1, "c1/dead", 2, false);
  EXPECT_EQ(account_of("c1")["verdict"]["cause"], "robots_unheard");
}

TEST_F(Estate, MetricsDoNotGrowWithTheCustomers) {
  const auto lines_with = [&](int more_sites) {
    for (int site = 0; site < more_sites; ++site) {
      RobotState& one = *relay(0).add_robots() = robot(0);
      one.set_name(fmt::format("s{}/tray", relay(0).robots_size()));
      one.mutable_telemetry()->set_log_hours_left(site == 150 ? 1 : 100);
    }
    next();
    const std::string text = fleet_metrics(monitor_.fleet(), monitor_.findings());
    EXPECT_THAT(text, HasSubstr(R"(log_left_seconds{robot="s171/tray"} 3600)"));
    return std::ranges::count(text, '\n');
  };
  const auto few = lines_with(200);
  EXPECT_EQ(lines_with(2000), few);
}

}  // namespace
}  // namespace leash::ops
