// A robot in the simulator: its body, camera and disk, and the three threads of its process.
#pragma once

#include <cstdlib>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "host/robot/control.h"
#include "host/robot/motors/motor_loop.h"
#include "lab/media/odometer.h"
#include "lab/sim/machine.h"
#include "lab/sim/restrainers.h"
#include "lab/world/body.h"
#include "lab/world/camera.h"
#include "lab/world/keeper_driver.h"
#include "lab/world/spilling_disk.h"

namespace leash::sim {

class RobotMachine : public Machine,
                     private host::Board,
                     private host::MotorBase,
                     private lab::KeeperDriver::Wire,
                     private lab::Witness {
 public:
  RobotMachine(Shard& shard, NodeIndex index);

  Result<> finish() override;

 private:
  // Virtual time moves only between events, so nothing can sleep in one.
  struct BoardClock final : io::Clock {
    explicit BoardClock(const Board& of) : board(of) {}
    [[nodiscard]] Instant now() const override { return board.now(); }
    [[nodiscard]] WallTime wall() const override { return board.wall_clock(); }
    void sleep_until(Instant /*time*/) const override { std::abort(); }

    const Board& board;
  };

  struct Process {
    explicit Process(RobotMachine& machine);

    std::uint32_t trip = 0;  // The one that the Control was last told of.
    std::vector<lab::Exposure> captures;
    std::vector<guard::Order> orders;
    std::vector<guard::Report> reports;
    std::size_t reports_taken = 0;
    Tick last_ordered = -1;  // The latest first tick of a schedule.
    Instant woke;            // For the tick that is under way.
    bool awaits_disk = false;
    bool has_plan = false;  // The batch holds a schedule.
    std::unique_ptr<lab::KeeperDriver> keeper;
    std::optional<host::MotorLoop> motors;
    host::Control control;
    std::optional<log::Batch> batch;  // On its way to the disk.
    host::LogLoop::Outcome synced;
    LinkId plan_link{};  // The last plan came over it.
    host::LogLoop log;
  };

  void strike(lab::FaultKind kind) override;
  void settle() override;
  [[nodiscard]] bool may_doze() const override;
  void reschedule() override;
  void boot() override;
  void halt() override;
  void drain() override { process_->control.shut_down(); }
  [[nodiscard]] bool drained() const override { return process_->control.done(); }

  [[nodiscard]] Instant now() const override { return Machine::now(); }
  [[nodiscard]] WallTime wall_clock() const override;
  guard::TickGrid start_ticks(const guard::Limits& limits, std::optional<Instant> a_capture,
                              const host::MotorLoop::Cuts& cuts) override;
  bool order(const guard::Order& order) override;
  bool take_report(guard::Report& report) override;
  void append(log::Batch batch) override;

  guard::Senses sense() override;
  void send(const guard::Command& command) override;
  std::optional<Instant> left_at() override;

  const lab::Body& look() override;
  void write(const std::optional<guard::Command>& command, const keeper::Frame& frame) override;

  void see(const records::Motor& motor) override;
  void see(const records::Trip& trip) override;

  // A subclass may stand between a new process and the socket.
  virtual wire::Network& open_network() { return port_; }
  virtual wire::Node& listener(wire::Node& control) { return control; }

  host::RobotOptions options();
  const Board& board() { return *this; }
  void tick();
  void finish_tick();
  void capture();
  void hand_over_frames();
  void follow_trip();
  void heed_orders();
  void finish_sync();
  void write_records();
  // True if an ambush is about to strike, within `within`.
  bool reach(lab::Step step, Duration within = {});
  void spring_ambush();

  const lab::RobotGroup& group_;
  lab::Picture& picture_;
  lab::Body body_;
  BoardClock board_clock_{*this};
  lab::Shutter shutter_;
  lab::Odometer odometer_{shard_.scenario, index_};
  // Records are written in batches, which spares the writer most of its cache misses.
  std::vector<records::Motor> motors_;
  std::vector<records::Frame> frames_;
  std::deque<lab::SpillingDisk> disks_;  // The last is in use; the others were wiped.
  bool disk_stalled_ = false;
  bool disk_full_ = false;
  bool camera_stalled_ = false;
  Restrainers restraints_;
  const lab::Ambush* ambush_ = nullptr;
  Alarm ambush_alarm_{shard_.agenda, [this] { spring_ambush(); }};
  std::unique_ptr<Process> process_;
  Timer shutter_timer_{*this, [this] { capture(); }, Timer::Kind::kHardware};
  Timer frame_timer_{*this, [this] { hand_over_frames(); }, Timer::Kind::kRoutine};
  Timer tick_timer_{*this, [this] { tick(); }, Timer::Kind::kRoutine};
  Timer trip_timer_{*this, [] {}};  // Ends a doze when a dwell ends.
  Timer orders_timer_{*this, [this] { heed_orders(); }};
  Timer send_timer_{*this, [this] { finish_tick(); }};
  Timer sync_timer_{*this, [this] { finish_sync(); }};
  Timer synced_timer_{*this, [this] { process_->control.on_log_done(process_->synced); }};
  Timer failover_timer_{*this, [this] { port_.sever(process_->control, process_->plan_link); }};
};

}  // namespace leash::sim
