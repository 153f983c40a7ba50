// A scenario's faults. Times count from the start of the run, warm-up included.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "units/units.h"

namespace leash::lab {

// An index into Scenario::nodes.
using NodeIndex = std::uint32_t;

// From `first` up to but not including `end`.
struct NodeRange {
  NodeIndex first = 0;
  NodeIndex end = 0;

  [[nodiscard]] bool contains(NodeIndex node) const { return first <= node && node < end; }
  [[nodiscard]] NodeIndex size() const { return end - first; }
};

// Indexed from a scenario's first relay.
using RelaySet = std::bitset<1024>;

enum class FaultKind : std::uint8_t {
  kKill,
  kPause,
  kPowerLoss,
  kWipe,
  kDrain,
  kCut,
  kLink,
  kDiskStall,
  kDiskFull,
  kClockStep,
  kSlow,
  kRadioDown,  // These three strike no node.
  kLineDown,
  kLineRate,
  kSpeedLimit,  // From here to kFailover, only a robot can have them.
  kPriority,
  kPin,
  // Only the simulator makes the rest.
  kLocalStop,
  kCameraStall,
  kFailover,
  kMisbehave,
  kSlowCpu,
  kRejects,  // From here on, only a server can have them.
  kWrongPlans,
  kShortPlans,
  kLosesRequests,
};

// As scenarios spell them, indexed by FaultKind.
inline constexpr std::array<std::string_view, 26> kFaultNames = {
    "kill",         "pause",         "power_loss",  "wipe",       "drain",   "cut",
    "link",         "disk_stall",    "disk_full",   "clock_step", "slow",    "radio_down",
    "line_down",    "line_rate",     "speed_limit", "priority",   "pin",     "local_stop",
    "camera_stall", "failover",      "misbehave",   "slow_cpu",   "rejects", "wrong_plans",
    "short_plans",  "loses_requests"};

constexpr std::string_view name_of(FaultKind kind) {
  return kFaultNames[static_cast<std::size_t>(kind)];
}

// Whether the target's process ends, to start again when the fault is undone.
constexpr bool ends_process(FaultKind kind) {
  return kind == FaultKind::kKill || kind == FaultKind::kPowerLoss || kind == FaultKind::kWipe ||
         kind == FaultKind::kDrain;
}

// Whether the target is a radio's cells or a place's line, and no node.
constexpr bool strikes_medium(FaultKind kind) {
  return kind >= FaultKind::kRadioDown && kind <= FaultKind::kLineRate;
}

// The moments on a plan's way from the network to the motors.
enum class Step : std::uint8_t {
  kAdmitted,  // The robot has just taken it in.
  kWriting,   // Its schedule is on its way to the disk.
  kSynced,    // That is durable, and only the log's thread knows.
  kOrdered,   // The schedule waits for its first tick.
  kSending,   // That tick has read its clock, and not yet written to the motors.
  kStarted,   // The motors have the first command, and the log does not say so yet.
};

inline constexpr std::array<std::string_view, 6> kStepNames = {"admitted", "writing", "synced",
                                                               "ordered",  "sending", "started"};

// Whether a fault of this kind can lie in wait for a Step.
constexpr bool can_ambush(FaultKind kind) {
  return kind == FaultKind::kKill || kind == FaultKind::kPause || kind == FaultKind::kPowerLoss ||
         kind == FaultKind::kDiskStall || kind == FaultKind::kDiskFull ||
         kind == FaultKind::kLocalStop || kind == FaultKind::kFailover;
}

struct Fault {
  std::uint32_t place = 0;  // Among the file's faults, ambushes included.
  FaultKind kind = FaultKind::kKill;
  Duration at{};
  std::optional<Duration> lasts;  // Absent: never undone.
  Duration every{};               // Zero: made once.
  std::string target_name;        // As written, such as "pool:20%".
  NodeRange named;                // The nodes that it names.
  // Those that it strikes. They differ only at pods: see `strike_pods` in read_faults.cpp.
  NodeRange target;
  // Set for "relays:steering", to the part that follows, such as "25%". Then `target` is every
  // relay, each repeat is a Fault of its own, and whoever makes it says which relays were `struck`.
  std::optional<std::string> steering;
  std::shared_ptr<const RelaySet> struck;

  NodeRange from;        // cut: the other side. Every node, unless the scenario names some.
  bool one_way = false;  // cut: only what `target` sends is lost.
  std::optional<Duration> delay;  // link: each value that is given replaces the link's own.
  std::optional<Duration> jitter;
  std::optional<double> loss;
  std::optional<double> duplicate;
  Duration step{};            // clock_step
  int steps = 1;              // short_plans
  double factor = 1;          // slow
  std::int32_t to_um_s = 0;   // speed_limit
  bool as_hold = false;       // local_stop
  double priority = 0;        // priority
  std::string model_version;  // pin
  std::string fallback_version;
  double share = 1;        // misbehave, or an ambush: of the plans
  std::size_t medium = 0;  // An index into Scenario::radios, or for a line into Scenario::places.
  NodeRange cells;         // radio_down
  double to_bit_s = 0;     // line_rate

  [[nodiscard]] bool strikes(NodeIndex node) const {
    return target.contains(node) && (!steering || (struck && (*struck)[node - target.first]));
  }
  // Whether it ends or pauses that GPU's model, while the process of its pod runs on.
  [[nodiscard]] bool strikes_only_model(NodeIndex gpu) const {
    return named.contains(gpu) && !target.contains(gpu);
  }
  // How many of its repeats have been made and not undone by `time`.
  [[nodiscard]] std::int64_t in_force(Duration time) const;
  [[nodiscard]] bool afflicts(NodeIndex node, Duration time) const {
    return strikes(node) && in_force(time) > 0;
  }
};

// A fault that strikes only when a robot reaches a step. Only the simulator makes these.
struct Ambush {
  Fault fault;  // While it is in force, it lies in wait.
  Step step = Step::kAdmitted;
  Duration hold = 100ms;  // The longest that one strike lasts.
};

struct FaultEvent {
  Duration at{};
  std::uint32_t fault = 0;  // An index into Scenario::faults.
  bool made = true;         // Otherwise undone.
};

}  // namespace leash::lab
