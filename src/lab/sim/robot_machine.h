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
  RobotMachine(Shard& shard, NodeIndex index);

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
    bool has_plan = false;  // The batch holds a schedule.
    bool synced = false;
    Tick last_ordered = -1;  // The latest first tick of a schedule.
    guard::Report report;    // Of the tick that is under way.
    Instant woke;
    LinkId plan_link{};  // The last plan came over it.
    log::Writer log;
    // Both come with the starting frame, which places the ticks.
    std::optional<guard::Guard> guard;
    std::optional<robot::Robot> robot;
  };

  void strike(lab::FaultKind kind) override;
  void settle() override;
  [[nodiscard]] bool may_doze() const override;
  void reschedule() override;
  void boot() override;
  void halt() override;
  void drain() override { pilot().shut_down(now()); }
  [[nodiscard]] bool drained() const override { return process_->robot->pilot().done(); }

  bool order(const guard::Order& order) override;
  void append(log::Batch batch) override;
  WallTime wall_clock() override;
  void plan_accepted(FrameNumber frame) override;
  void see(const records::Motor& motor) override;
  void see(const records::Trip& trip) override;

  void begin(std::optional<Instant> a_capture);
  void tick();
  void finish_tick();
  void capture();
  void hand_over_frames();
  void follow_trip();
  void finish_sync();
  void write_records();
  // True if an ambush is about to strike, within `within`.
  bool reach(lab::Step step, Duration within = {});
  void spring_ambush();
  robot::Pilot& pilot() { return process_->robot->pilot(); }

  const lab::RobotGroup& group_;
  lab::Picture& picture_;
  lab::Body body_;
  lab::Shutter shutter_;
  // Records are written in batches, which spares the writer most of its cache misses.
  std::vector<records::Motor> motors_;
  std::vector<records::Frame> frames_;
  std::deque<SpillingDisk> disks_;  // The last is in use; the others were wiped.
  bool disk_stalled_ = false;
  bool disk_full_ = false;
  bool camera_stalled_ = false;
  bool local_stop_ = false;
  const lab::Ambush* ambush_ = nullptr;
  Reminder ambush_alarm_{shard_.agenda, [this] { spring_ambush(); }};
  std::unique_ptr<Process> process_;
  Timer shutter_timer_{*this, [this] { capture(); }, Timer::Kind::kHardware};
  Timer begin_timer_{*this, [this] { begin(std::nullopt); }};
  Timer frame_timer_{*this, [this] { hand_over_frames(); }, Timer::Kind::kRoutine};
  Timer tick_timer_{*this, [this] { tick(); }, Timer::Kind::kRoutine};
  Timer trip_timer_{*this, [] {}};  // Ends a doze when a dwell ends.
  Timer send_timer_{*this, [this] { finish_tick(); }};
  Timer sync_timer_{*this, [this] { finish_sync(); }};
  Timer synced_timer_{*this, [this] { pilot().on_log_done(now(), process_->synced); }};
  Timer failover_timer_{*this, [this] { port_.sever(*process_->robot, process_->plan_link); }};
};

}  // namespace leash::sim
