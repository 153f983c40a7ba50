// What is wrong with a robot, in an operator's words.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "ops/state.pb.h"

namespace leash::ops {

using Versions = std::set<std::string_view>;

struct Trouble {
  // Worst first. Each has a finding, so no robot is in trouble under a green verdict. Those up to
  // kNoPlans keep the robot from its work.
  enum Kind : std::uint8_t {
    kDoubled,
    kStuck,  // Or waits for a person for another cause.
    kHalted,
    kUnheard,
    kNoPlans,
    kOnFallback,
    kCreeping,
    kDiskLow,
    kRadioDown,
    kLogBehind
  };
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"doubled", "stuck", "halted", "unheard", "no_plans", "on_fallback", "creeping", "disk_low",
       "radio_down", "log_behind"});

  const RobotState* robot = nullptr;
  Kind kind = kHalted;
  std::string words;
  bool vague = false;  // Another robot may have seen the cause.
};

// Of the models of the servers that are heard. They point into `states`.
Versions versions_in(const States& states);

// Whether a halted robot's stop is still of the kind that ordinary work brings.
bool is_brief_stop(const RobotState& robot);
// Whether plans drive it nowhere. Absent: that is not known.
std::optional<bool> is_stuck(const RobotState& robot);
// What the robot itself says keeps it from using a plan.
std::optional<std::string> hindrance_of(const RobotState& robot);
// Of a hold or a sign-off, which are no trouble: its age, and any tasks that were left unfinished.
std::optional<std::string> pause_of(const RobotState& robot);
// What is worth knowing, and is no trouble: its restraints, slow stops and missed ticks.
std::vector<std::string> notes_of(const RobotState& robot);
// Worst first. `served` is absent where the fleet's versions are not all known.
std::vector<Trouble> troubles_of(const RobotState& robot, const std::optional<Versions>& served);
// The worst, if any.
std::optional<Trouble> trouble_of(const RobotState& robot, const std::optional<Versions>& served);

}  // namespace leash::ops
