// A robot's hardware in the lab: its motor base, its camera, and whoever gives it instructions.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>

#include "host/robot/control.h"
#include "host/robot/threads/doorbell.h"
#include "lab/run/station.h"
#include "lab/world/camera.h"
#include "lab/world/dispatch.h"
#include "lab/world/keeper_driver.h"

namespace leash::lab {

// Make it before the robot's host, whose base it is.
class Rig final : public host::MotorBase, private KeeperDriver::Wire {
 public:
  explicit Rig(Station& station)
      : station_(station),
        bay_(station.site.bay(station.node)),
        skew_(station.scenario.nodes[station.node].clock),
        group_(station.scenario.robot_group(station.node)),
        new_trip_(station.loop, [this] { tell_trip(); }),
        shutter_(station.scenario, station.node),
        picture_(group_.frame_bytes, station.scenario.names_adapter()),
        next_capture_(shutter_.next_capture(station.site.clock.now())),
        camera_timer_(station.loop, [this] { on_camera_timer(); }) {
    if (group_.base.kind != BaseSpec::Kind::kKeeper) return;
    Wire& wire = *this;
    keeper_.emplace(station.scenario, station.node, station.clock, wire, station.seed);
  }

  // Starts the camera and the instructions. Call it before the loop runs. `reschedule` does what
  // the robot's host must after a call of its Control.
  void attach(host::Control& control, std::function<void()> reschedule) {
    control_ = &control;
    reschedule_ = std::move(reschedule);
    boot_ = control.boot();
    tell_trip();
    camera_timer_.set(skew_.read(next_capture_));
  }

  guard::Senses sense() override {
    guard::Senses senses = keeper_ ? keeper_->sense() : look().senses();
    senses.speed_limit_um_s =
        station_.scenario.speed_limit_um_s(station_.node, station_.site.clock.now());
    return senses;
  }

  void send(const guard::Command& command) override {
    keeper_ ? keeper_->send(command) : write(command, {});
    look();  // This command may have ended the trip.
    if (skew_.read(station_.site.clock.now()) > command.accept_by) left_at_.reset();
  }

  // A command counts from its stamp, so the record shows all the time that the next step had.
  std::optional<Instant> left_at() override { return keeper_ ? keeper_->left_at() : left_at_; }

 private:
  const Body& look() override {
    const Body& body = seen_.emplace(bay_.sense(station_.site.clock.now()));
    if (body.trip() != told_trip_) new_trip_.ring();
    return body;
  }

  void write(const std::optional<guard::Command>& command, const keeper::Frame& frame) override {
    const Duration now = station_.site.clock.now();
    left_at_ = skew_.read(now);
    bay_.commands.add({now, Written{boot_, *left_at_, command, frame}.stamped_for(group_.base)});
  }

  void tell_trip() {
    const Body body = bay_.sense(station_.site.clock.now());
    const std::uint32_t told = told_trip_.exchange(body.trip());
    if (told != body.trip()) dispatch(*control_, group_, told, body);
    reschedule_();
  }

  void on_camera_timer() {
    const Duration now = station_.site.clock.now();
    heed_orders(*control_, station_.scenario, station_.node, told_trip_, now);
    const NodeState& state = station_.site.state(station_.node);
    Joined{station_.node, state.cell, state.mbit_s}.tell(station_.scenario, *control_);
    if (next_capture_ <= now) {
      // The past cannot be sensed, so a robot that was frozen at the capture loses that frame.
      if (now - next_capture_ <= kTickPeriod) {
        developing_.push_back({next_capture_, state_of(bay_.sense(next_capture_).motion())});
      }
      next_capture_ = shutter_.next_capture(now);
    }
    while (!developing_.empty() && developing_.front().at + group_.camera_delay <= now) {
      show(*control_, group_, skew_, picture_, developing_.front(),
           [&](const records::Frame& frame) { bay_.frames.add(frame); });
      developing_.pop_front();
    }
    const Duration next_ready =
        developing_.empty() ? next_capture_ : developing_.front().at + group_.camera_delay;
    camera_timer_.set(skew_.read(std::min(next_capture_, next_ready)));
    reschedule_();
  }

  Station& station_;
  Bay& bay_;
  const SkewedClock skew_;
  const RobotGroup& group_;
  host::Control* control_ = nullptr;
  std::function<void()> reschedule_;
  BootId boot_{};
  std::optional<Instant> left_at_;
  std::optional<Body> seen_;  // By the tick thread.
  std::optional<KeeperDriver> keeper_;

  std::atomic<std::uint32_t> told_trip_ = 0;
  host::Doorbell new_trip_;

  Shutter shutter_;
  Picture picture_;
  Duration next_capture_;
  std::deque<Exposure> developing_;
  io::Timer camera_timer_;
};

}  // namespace leash::lab
