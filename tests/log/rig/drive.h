// One boot of a real Pilot, Guard and Writer in virtual time, fed with plans by a stand-in model.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "guard/guard.h"
#include "log/writer.h"
#include "robot/pilot/pilot.h"

namespace leash::log::rig {

// 2026-03-09 14:03:00 UTC.
inline constexpr WallTime kAfternoon{1'773'064'980s};

struct DriveOptions {
  std::uint64_t boot = 0xb001;  // Also the seed.
  Duration expire_after = 1500ms;
  Duration base_timeout{};  // Above zero, the brake is strong enough to leave room for 140 ms.
  WallTime starts = kAfternoon;
  Instant origin{1000s};  // Of its ticks, on the robot's own clock.
  std::string model_version = "policy-7";
  std::string kernel_boot = "up since noon";
};

class Drive final : private robot::PilotPorts {
 public:
  explicit Drive(io::Disk& disk, DriveOptions options = {});

  void run(Duration duration);
  // Runs while turning each of the knobs below at random.
  void run_wildly(Duration duration);
  void freeze(Duration duration) { tick_ += duration / kTickPeriod; }
  void instruct(std::string text) { pilot_.set_instruction(now_, std::move(text)); }
  void attach(std::string relay) { pilot_.grant_epoch(now_, kLink, std::move(relay)); }
  void shut_down();

  [[nodiscard]] robot::Pilot& pilot() { return pilot_; }
  [[nodiscard]] Tick tick() const { return tick_; }
  [[nodiscard]] std::uint64_t bytes_written() const { return writer_.bytes_written(); }

  Tick plan_every = 40;  // 0: never.
  Tick plan_takes = 17;  // From the capture.
  bool camera_works = true;
  bool local_stop = false;
  std::int32_t speed_limit_um_s = guard::kNoSpeedLimit;
  bool disk_stalled = false;
  Duration wall_step{};

  bool witnessed = true;
  std::vector<guard::Command> motors;  // While `witnessed`.
  std::vector<Record> durable;         // Likewise.

 private:
  static constexpr LinkId kLink{1};

  void step();
  void exchange_frame_for_plan();
  void finish_sync();

  bool order(const guard::Order& order) override;
  void append(Batch batch) override { syncing_ = std::move(batch); }
  WallTime wall_clock() override;

  DriveOptions options_;
  Random random_;
  robot::PilotSettings settings_;
  Writer writer_;
  guard::Guard guard_;
  robot::Pilot pilot_;
  Tick tick_ = 0;
  Instant now_;
  bool ended_ = false;
  std::optional<Batch> syncing_;
  std::vector<wire::Plan> inferring_;
};

}  // namespace leash::log::rig
