// A relay's pool and fleet, set up by hand. No server answers, and a test says what robots report.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "relay/robots/fleet.h"
#include "relay/scheduler/media/airtime.h"
#include "relay/scheduler/prospects.h"
#include "relay/servers/pool.h"
#include "relay/timings.h"
#include "rig/switchboard.h"

namespace leash::relay {

// Its frames are too old for a model of 350 ms.
inline wire::Profile slow_board() {
  wire::Profile profile = usual_profile();
  profile.set_camera_us(220'000);
  return profile;
}

inline wire::Profile pinned_to(const std::string& version) {
  wire::Profile profile = usual_profile();
  profile.set_model_version(version);
  return profile;
}

class ByHand : public testing::Test {
 protected:
  // One idle server, which must be unlike the others. More rows add nothing to a call's time.
  Tier& add_tier(Duration call, int slots, const std::string& version = "v1", int rows = 1) {
    const auto link = static_cast<LinkId>(++links_);
    pool_.add(now_, link, std::to_string(links_));
    wire::Offer& offer = offers_[link];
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
    Tier& tier = *pool_.find(link)->tier;
    tier.fill = 1;
    return tier;
  }

  // All calls have ended.
  void renew_offers() {
    for (auto& [link, offer] : offers_) {
      offer.set_sequence(offer.sequence() + 1);
      offer.set_last_request(~0ULL);
      pool_.on_offer(now_, *pool_.find(link), offer);
    }
  }

  // It has just been given a task. Every robot's clock read zero when the test began.
  RobotLink& add_robot(const wire::Profile& profile = usual_profile(), double weight = 1,
                       const std::string& site = {}) {
    const auto link = static_cast<LinkId>(++links_);
    fleet_.add(now_, link, {.name = std::to_string(links_), .weight = weight, .site = site});
    RobotLink& robot = *fleet_.find(link);
    wire::Heartbeat& beat = says(robot);
    beat.set_boot(1);
    beat.set_epoch(1);
    beat.set_instruction(1);
    beat.set_motion(wire::WAITING);
    *beat.mutable_profile() = profile;
    hear(robot);
    return robot;
  }

  // Its next heartbeats.
  wire::Heartbeat& says(const RobotLink& robot) { return beats_[&robot]; }

  void hear(RobotLink& robot) {
    wire::Heartbeat beat = says(robot);
    beat.set_sent_us(((now_ - kStart) * clock_rate_).count());
    EXPECT_TRUE(robot.on_heartbeat(now_, beat));
    airtime_.on_heartbeat(now_, robot);
    Predictor afresh;
    if (robot.prospect.generation == 0) review_prospect(now_, robot, pool_, afresh);
  }

  // Its next frame comes now.
  void hand_frame(RobotLink& robot, Duration age = 3ms) {
    wire::Frame frame;
    frame.set_epoch(1);
    frame.mutable_id()->set_boot(1);
    frame.mutable_id()->set_instruction(1);
    frame.mutable_id()->set_number(robot.held.id.number() + 1);
    frame.set_captured_us(((now_ - kStart) * clock_rate_ - age).count());
    frame.set_lease_us(500'000);
    EXPECT_TRUE(robot.on_frame(now_, frame));
  }

  static constexpr Instant kStart{1h};
  Instant now_ = kStart;
  int clock_rate_ = 1;  // Of every robot, as it claims.
  rig::Switchboard board_;
  rig::Port& port_ = board_.add("relay", wire::Role::kRelay);
  Fleet fleet_{port_};
  Pool pool_{port_};
  Airtime airtime_;

 private:
  std::map<const RobotLink*, wire::Heartbeat> beats_;
  std::map<LinkId, wire::Offer> offers_;
  int links_ = 0;
};

}  // namespace leash::relay
