// A robot in the simulator: its body, camera and disk, and the three threads of its process.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "guard/guard.h"
#include "lab/sim/machine.h"
#include "lab/sim/spilling_disk.h"
#include "lab/world/body.h"
#include "lab/world/camera.h"
#include "log/writer.h"
#include "robot/robot.h"

namespace leash::sim {

class RobotMachine final : public Machine, private robot::PilotPorts, private lab::Witness {
 public:
  // The robots of a group share one `picture`.
  RobotMachine(Site& site, NodeIndex index, lab::Picture& picture);

  void strike(lab::FaultKind kind) override;
  void settle() override;
  void retire() override;
  Result<> finish() override;

 private:
  struct Capture {
    Duration at;
    lab::StateVector state;
  };

  struct Process {
    explicit Process(io::Disk& disk) : log(disk) {}

    BootId boot{};
    std::uint64_t frames = 0;
    std::uint32_t trip = 0;  // The one that the Pilot was last told of.
    std::vector<Capture> captures;
    std::vector<guard::Order> orders;
    std::optional<log::Batch> batch;  // On its way to the disk.
    bool awaits_disk = false;
    log::Writer log;
    // Both come with the first frame, which places the ticks.
    std::optional<guard::Guard> guard;
    std::optional<robot::Robot> robot;
  };

  void boot() override;
  void halt() override;
  void drain() override { pilot().shut_down(now()); }
  [[nodiscard]] bool drained() const override { return process_->robot->pilot().done(); }

  bool order(const guard::Order& order) override;
  void append(log::Batch batch) override;
  WallTime wall_clock() override;
  void see(const records::Motor& motor) override { site_.records.write(node_.name, motor); }
  void see(const records::Trip& trip) override { site_.records.write(node_.name, trip); }

  void begin(std::optional<Instant> a_capture);
  void tick();
  void capture();
  void hand_over_frames();
  void follow_trip();
  void finish_sync();
  robot::Pilot& pilot() { return process_->robot->pilot(); }

  const lab::RobotGroup& group_;
  lab::Picture& picture_;
  lab::Body body_;
  lab::Shutter shutter_;
  std::deque<SpillingDisk> disks_;  // The last is in use; the others were wiped.
  bool disk_stalled_ = false;
  bool disk_full_ = false;
  std::unique_ptr<Process> process_;
  Alarm shutter_alarm_{site_.agenda, [this] { capture(); }};
  Timer begin_timer_{*this, [this] { begin(std::nullopt); }};
  Timer frame_timer_{*this, [this] { hand_over_frames(); }};
  Timer tick_timer_{*this, [this] { tick(); }};
  Timer sync_timer_{*this, [this] { finish_sync(); }};
};

}  // namespace leash::sim
