// A relay's pool and fleet, set up by hand, with no messages and no time passing.
#pragma once

#include <gtest/gtest.h>

#include "relay/robots/fleet.h"
#include "relay/scheduler/prospects.h"
#include "relay/servers/pool.h"
#include "relay/timings.h"
#include "rig/switchboard.h"

namespace leash::relay {

class Market : public testing::Test {
 protected:
  // One idle server, which must be unlike the others. More rows add nothing to a call's time.
  Tier& add_tier(Duration call, int slots, const std::string& version = "v1", int rows = 1) {
    const auto link = static_cast<LinkId>(++links_);
    pool_.add(now_, link, std::to_string(links_));
    wire::Offer offer;
    offer.set_sequence(1);
    offer.set_serving(true);
    offer.set_model_version(version);
    offer.set_slots(slots);
    offer.set_lent(slots);
    offer.set_free(slots);
    offer.set_timed(64);
    for (int row = 0; row < rows; ++row)
      offer.add_call_us(static_cast<std::uint32_t>(call.count()));
    pool_.on_offer(now_, *pool_.find(link), offer);
    pool_.sweep(now_);
    return *pool_.find(link)->tier;
  }

  // It wants to move, and its clock reads zero.
  RobotLink& add_robot(const wire::Profile& profile = usual_profile()) {
    const auto link = static_cast<LinkId>(++links_);
    fleet_.add(now_, link, {.name = std::to_string(links_)});
    RobotLink& robot = *fleet_.find(link);
    wire::Heartbeat beat;
    beat.set_epoch(1);
    beat.set_motion(wire::WAITING);
    *beat.mutable_profile() = profile;
    robot.on_heartbeat(now_, beat);
    review_prospect(now_, robot, pool_);
    return robot;
  }

  // Its first frame comes now.
  void hand_frame(RobotLink& robot, Duration age) {
    wire::Frame frame;
    frame.set_epoch(1);
    frame.mutable_id()->set_number(1);
    frame.set_captured_us(-age.count());
    frame.set_lease_us(500'000);
    EXPECT_TRUE(robot.on_frame(now_, frame));
  }

  const Instant now_{1h};
  rig::Switchboard board_;
  rig::Port& port_ = board_.add("relay", wire::Role::kRelay);
  Fleet fleet_{port_};
  Pool pool_{port_};
  Random random_{1};
  int links_ = 0;
};

}  // namespace leash::relay
