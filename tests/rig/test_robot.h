// A whole robot in virtual time: the shipped Robot, motor loop and log writer, with a made-up
// camera, disk and motor base that a test can make misbehave.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "host/robot/motors/motor_loop.h"
#include "log/read/course.h"
#include "log/writer.h"
#include "rig/disk/memory_disk.h"
#include "rig/motors.h"
#include "rig/switchboard.h"
#include "robot/robot.h"

namespace leash::rig {

// A tick as the log tells it.
struct LoggedTick {
  log::Row row;
  log::Schedule schedule;
};

class TestRobot final : public wire::Node, private robot::PilotPorts, private host::MotorBase {
 public:
  static constexpr BootId kBoot{0xb007};

  TestRobot(Switchboard& board, const std::string& name, const guard::Limits& limits,
            const std::vector<std::string>& relays = {});

  [[nodiscard]] robot::Robot& logic() { return robot_; }
  [[nodiscard]] robot::Pilot& pilot() { return robot_.pilot(); }
  [[nodiscard]] std::uint64_t refused(guard::Refusal why) const;
  // Hands the next frame to the Robot, or only takes a number and a time for it.
  bool show_frame(Duration age = 0s);
  FrameNumber capture(Instant captured);
  [[nodiscard]] FrameNumber frames_captured() const { return FrameNumber{frames_}; }

  void freeze_for(Duration time) { frozen_until_ = board_.now() + time; }
  [[nodiscard]] bool frozen() const { return board_.now() < frozen_until_; }
  // Between the next tick's reading of the clock and its write to the motors.
  void freeze_before_sending(Duration time) { send_delay_ = time; }

  // What the disk holds now, which is all that a power cut would leave.
  [[nodiscard]] std::vector<LoggedTick> read_log();
  // Of P1 to P5.
  [[nodiscard]] std::vector<std::string> broken_promises();

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override { robot_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override;

  Port& port;
  const guard::TickGrid grid;
  Motors motors;
  bool takes_renewals;
  bool loses_renewals = false;       // And says so.
  Duration renewals_lag{};           // They reach the wheels this long after the base says.
  bool tells_of_last_taken = false;  // Its left_at() passes over a renewal that it lost.
  io::MemoryDisk disk;
  std::vector<log::Batch> synced;
  std::map<Tick, Instant> sent_at;
  std::map<Tick, Instant> renewed_at;  // Before that tick.
  std::function<Duration()> sync_time = [] { return 1ms; };
  Duration frame_period = 0s;   // Zero: the camera takes no frames by itself.
  std::size_t frame_bytes = 0;  // At least.
  Duration wall_offset = 0s;
  bool local_stop = false;
  bool only_held = false;
  std::int32_t speed_limit_um_s = guard::kNoSpeedLimit;
  guard::RimLimit rim;
  std::uint32_t pins = 0;
  bool reports_rest = true;  // False: the base seems to move, even when it does not.
  bool orders_blocked = false;
  // A bit for each coming command of a brake, lowest first. The base loses those, and says so.
  std::uint32_t lost_brakes = 0;

 private:
  bool order(const guard::Order& order) override;
  void append(log::Batch batch) override;
  WallTime wall_clock() override;
  guard::Senses sense() override;
  void send(const guard::Command& command) override;
  std::optional<Instant> left_at() override;

  void tick();
  void renew(const guard::Command& command);
  void finish_tick(Instant now);
  void finish_sync(Instant now);
  [[nodiscard]] bool is_durable(const guard::Command& command) const;

  Switchboard& board_;
  host::MotorLoop loop_;
  log::Writer writer_{disk};
  robot::Robot robot_;
  std::optional<log::Batch> syncing_;
  Instant synced_at_ = kNever;
  Instant decided_at_;
  bool nudged_ = false;
  bool unsent_ = false;
  std::optional<Instant> told_;  // By left_at().
  Duration send_delay_{};
  Instant frozen_until_;
  Instant next_frame_;
  std::uint64_t frames_ = 0;
  std::vector<std::string> broken_;
};

}  // namespace leash::rig
