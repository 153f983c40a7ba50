// Whether a robot waits for a person, and why. See docs/takeover.md.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "robot/pilot/pilot.h"
#include "robot/whereabouts.h"

namespace leash::robot {

class Plight {
 public:
  // `on_incident` hears, in words, that the robot has become stuck or has asked. It may be empty.
  explicit Plight(std::function<void(std::string)> on_incident)
      : on_incident_(std::move(on_incident)) {}

  // With none, it is not known whether the robot is stuck.
  void on_fix(const std::optional<Fix>& fix);
  // After the Pilot has had it. It may tell the Pilot to stop pushing.
  void on_report(const guard::Report& report, Pilot& pilot);
  void on_task_done() { tried_ = {}; }
  // An empty note withdraws the last. So does a takeover.
  void ask(std::string note);

  // `taker` has taken the robot over, if anyone has, and a desk that has was last heard then.
  std::optional<wire::Plea> review(Instant now, const std::string& taker, Instant desk_heard);

 private:
  [[nodiscard]] bool is_stuck() const;
  [[nodiscard]] bool is_blocked() const;

  std::function<void(std::string)> on_incident_;
  std::optional<orders::Position> place_;  // That the position has last clearly moved to.
  Duration tried_{};                       // For which plans have driven it there.
  std::int64_t pushed_um_ = 0;             // And how far.
  InstructionId instruction_{};
  int jams_ = 0;  // Under that instruction, on one metre.
  bool has_pushed_ = false;
  std::string note_;
  Instant taken_since_ = kNever;
  Instant waits_since_ = kNever;
};

}  // namespace leash::robot
