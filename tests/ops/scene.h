// Rounds of made-up relays' states, and what a watcher makes of them.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <string>

#include "ops/documents.h"

namespace leash::ops {

// Relays "a" and "b" share 40 robots, each driving at 1 m/s, and 20 servers. All is well.
class Scene : public testing::Test {
 protected:
  Scene() {
    for (const char* name : {"a", "b"}) {
      RelayState& relay = *states_.add_relays();
      relay.set_name(name);
      relay.set_open(true);
      relay.set_up_ms(60'000);
      relay.set_max_wait_ms(15'000);
      relay.set_standbys(20);
      relay.set_keyring_digest("0123abcd");
      for (const char* other : {"a", "b"}) relay.add_directory()->set_name(other);
      for (int i = 0; i < 20; ++i) {
        RobotState& robot = *relay.add_robots();
        robot.set_name(name + std::to_string(10 + i));
        robot.set_boot(1);
        robot.set_epoch(1);
        robot.set_motion(wire::DRIVING);
        robot.set_waited_ms(500);
        ServerState& server = *relay.add_servers();
        server.set_name("s" + std::to_string(10 + i));
        server.set_model_version("v1");
        server.set_latency_ms(300);
      }
    }
    for (int round = 0; round < 3; ++round) next();
  }

  RelayState& relay(int place) { return *states_.mutable_relays(place); }
  RobotState& robot(int place) { return *relay(0).mutable_robots(place); }
  void each_robot(const auto& change) {
    for (RelayState& relay : *states_.mutable_relays()) {
      std::ranges::for_each(*relay.mutable_robots(), change);
    }
  }
  void first_servers(int count, const auto& change) {
    for (RelayState& relay : *states_.mutable_relays()) {
      std::for_each_n(relay.mutable_servers()->begin(), count, change);
    }
  }
  // It stops answering, and stays in the other's directory.
  void kill_last_relay() {
    states_.add_silent()->set_name(states_.relays().rbegin()->name());
    states_.mutable_relays()->RemoveLast();
  }

  // A second passes, and each robot reports that it has run for `ticks` more.
  Json next(int ticks = 50) {
    each_robot([&](RobotState& robot) {
      wire::Telemetry& counts = *robot.mutable_telemetry();
      counts.set_ticks(counts.ticks() + ticks);
      counts.mutable_spent();
      counts.set_unplanned_ms(robot.motion() == wire::WAITING ? robot.waited_ms() : 0);
      counts.set_wanting_ticks(counts.wanting_ticks() + ticks);
      if (robot.motion() != wire::DRIVING) return;
      counts.set_fresh_ticks(counts.fresh_ticks() + ticks);
      counts.set_driven_mm(counts.driven_mm() + 20ULL * ticks);
      counts.set_x_m(0);
    });
    monitor_.update(now_ += 1s, 0, {states_});
    EXPECT_TRUE(monitor_.fleet().troubles.empty() ||
                monitor_.findings().front().level >= Level::kWarning)
        << "a robot is in trouble under a green verdict";
    return status_json(monitor_.fleet(), monitor_.findings());
  }
  // Such as "fault servers_unheard".
  std::string next_verdict() {
    const Json verdict = next()["verdict"];
    words_ = verdict["words"];
    return std::string(verdict["level"]) + " " + std::string(verdict["cause"]);
  }

  States states_;
  Monitor monitor_;
  Instant now_{1h};
  std::string words_;
};

}  // namespace leash::ops
