// Who may restrain a robot, and what lifts each one's restraint.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace leash::orders {

enum class Effect : std::uint8_t {
  kLimit,
  kHold,  // It brakes as a stop does, but is no fault.
  kStop,
};

enum class Source : std::uint8_t {
  kSoftware,
  kOtherComputer,
  kHand,
  kLostOrder,
  kSharedTopic,
  kStopNode,
  kNoStopNode,
  kBase,
  kOperator,
  kFleetPause,
  kFleetEdge,
  kNoPosition,
};

// An owner can always end its own restraint. The rest says who else can.
struct SourceRules {
  std::string_view key;  // In files and in JSON.
  std::string_view words;
  // Anyone lifts it with this word and its id. Empty: nobody can.
  std::string_view named_by;
  // On the robot's own computer, this word is enough.
  std::string_view released_by;
  // It is in Set::save(). The others have files of their own, or must be found anew in each boot.
  bool listed = false;
};

inline constexpr SourceRules kSources[] = {
    {"software", "the robot's own software", "lift", "", false},
    {"other_computer", "another computer", "lift", "", true},
    {"hand", "a person's command", "lift", "stop", true},
    {"lost_order", "an order that may have been lost", "lift", "stop", true},
    {"shared_topic", "nodes that shared a topic", "lift", "stop", true},
    {"stop_node", "a stop node", "", "", false},
    {"no_stop_node", "a missing stop node", "without", "without", false},
    {"base", "the base's fault", "lift", "fault", false},
    {"operator", "an operator's order", "", "", false},
    {"fleet_pause", "the fleet manager", "", "", true},
    {"fleet_edge", "the fleet manager", "", "", false},
    {"no_position", "the loss of the robot's position", "", "", false},
};

constexpr const SourceRules& rules_of(Source source) {
  return kSources[static_cast<std::size_t>(source)];
}

constexpr std::string_view name_of(Effect effect) {
  return effect == Effect::kLimit ? "limit" : effect == Effect::kHold ? "hold" : "stop";
}

}  // namespace leash::orders
