// A robot's hardware in the lab: its motor base, its camera, and whoever gives it instructions.
#pragma once

#include <atomic>
#include <deque>
#include <memory>

#include "host/robot/doorbell.h"
#include "host/robot/robot_host.h"
#include "lab/run/station.h"
#include "lab/world/camera.h"

namespace leash::lab {

// The robot's own log folder, behind the scenario's disk faults.
Result<std::unique_ptr<io::Disk>> open_robot_disk(const Station& station);

// Make it before the RobotHost, whose base it is.
class Rig final : public host::MotorBase {
 public:
  explicit Rig(Station& station);

  // Starts the camera and the instructions. Call it before the loop runs.
  void attach(host::RobotHost& robot);

  guard::Senses sense() override;
  void send(const guard::Command& command) override;

 private:
  Body look();
  void tell_trip();
  void on_camera_timer();

  Station& station_;
  Bay& bay_;
  const SkewedClock skew_;
  const RobotGroup& group_;
  host::RobotHost* robot_ = nullptr;
  BootId boot_{};

  std::atomic<std::uint32_t> told_trip_ = 0;
  host::Doorbell new_trip_;

  Shutter shutter_;
  Picture picture_;
  Duration next_capture_;
  std::deque<Exposure> developing_;
  io::Timer camera_timer_;
};

}  // namespace leash::lab
