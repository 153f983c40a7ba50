// The words that operators see.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "ops/state.pb.h"
#include "relay/view.h"

namespace leash::ops {

inline constexpr std::uint32_t kUnheardAfterMs = 2000;
inline constexpr std::string_view kHubsSite = "(hubs)";

// Those of wire::Motion, and three more.
inline constexpr auto kRobotStates = std::to_array<std::string_view>(
    {"parked", "waiting", "driving", "braking", "halted", "unheard", "held", "signed_off"});
inline constexpr std::size_t kUnheard = 5, kHeld = 6, kSignedOff = 7;
// Those of relay::ServerHealth, one for a server that no relay hears, and one for a server whose
// calls are late for what may be the fault of the radio, or of its path.
inline constexpr auto kServerHealths =
    std::to_array<std::string_view>({"well", "cold", "slow", "wrong", "unheard", "late"});
inline constexpr std::size_t kCold = 1, kSlow = 2, kWrong = 3, kServerUnheard = 4, kLate = 5;
// Those of relay::Duty.
inline constexpr auto kDuties = std::to_array<std::string_view>({"steering", "standby", "reserve"});
// Those of wire::Cause.
inline constexpr auto kCauses = std::to_array<std::string_view>(
    {"none", "no_turn", "no_servers", "too_late", "over_limits", "model_fails", "frames_lost"});
// Those of wire::Spent::Use.
inline constexpr auto kUses = std::to_array<std::string_view>(
    {"drove", "halted", "no_turn", "starting", "gap", "no_relay", "no_servers", "too_late",
     "over_limits", "model_fails", "frames_lost"});
static_assert(kUses.size() == wire::Spent::Use_ARRAYSIZE);
// Those of relay::TimelineEvent::Kind.
inline constexpr auto kEventKinds =
    std::to_array<std::string_view>({"attached", "dispatched", "other", "plan", "no_plan"});

// What can come of a call: its word, its count in a relay, and that count's field in a state.
struct OutcomeKind {
  const char* word;
  std::uint64_t relay::Outcomes::*count;
  std::uint64_t (Outcomes::*get)() const;
  void (Outcomes::*set)(std::uint64_t);
};
inline constexpr auto kOutcomeKinds = std::to_array<OutcomeKind>({
    {"planned", &relay::Outcomes::planned, &Outcomes::planned, &Outcomes::set_planned},
    {"late", &relay::Outcomes::late, &Outcomes::late, &Outcomes::set_late},
    {"invalid", &relay::Outcomes::invalid, &Outcomes::invalid, &Outcomes::set_invalid},
    {"failed", &relay::Outcomes::failed, &Outcomes::failed, &Outcomes::set_failed},
    {"recalled", &relay::Outcomes::recalled, &Outcomes::recalled, &Outcomes::set_recalled},
    {"unanswered", &relay::Outcomes::unanswered, &Outcomes::unanswered, &Outcomes::set_unanswered},
});
inline constexpr std::uint32_t kOutcomesOverMs = 60'000;

// A robot that waits this many times `max_wait_s` for a metre is starved.
inline constexpr std::uint32_t kStarvedAfterAims = 4;

// A later release may send numbers that this one has no word for.
template <std::size_t kCount>
std::string word_for(const std::array<std::string_view, kCount>& words, std::size_t number) {
  return std::string(number < kCount ? words[number] : "other");
}

// An index into kRobotStates.
std::size_t state_of(const RobotState& robot);
bool is_heard(const RobotState& robot);
bool wants_to_move(const RobotState& robot);
// It stands, because other robots have the slots or there are none.
bool waits_for_slot(const RobotState& robot);
// It may be held or halted.
bool has_task(const RobotState& robot);
// It has a task, or keeps restarting, which drops its tasks.
bool should_work(const RobotState& robot);
bool has_place(const RobotState& robot);
// By its odometry, or else by its commands.
double speed_of(const RobotState& robot);
std::uint64_t millimetres_in(const wire::Telemetry& telemetry);
std::string boot_of(const RobotState& robot);
inline bool is_hub(const RelayState& relay) { return !relay.zone().empty(); }
// The site that it is watched as. An estate's hubs are one, whatever their zones.
std::string_view site_of(const RelayState& relay);
// Empty unless the robot is at a customer's site.
std::string_view customer_of(std::string_view robot);
// It is idle by design, and may have no servers.
bool in_reserve(const RelayState& relay);
// It has servers, and may steer robots.
bool is_open(const RelayState& relay);
bool wants_slots(const RelayState& relay);
// An index into kServerHealths.
std::size_t health_of(const ServerState& server);
// In slots, of which a pod lends parts.
double lent_by(const ServerState& server);
// Those that are lent to the relay, and those of them that are at work.
std::pair<double, std::uint64_t> slots_of(const RelayState& relay);

// Such as "1 robot" and "12 robots".
std::string counted(std::size_t count, std::string_view noun);
// Such as "a, b, c and 7 more".
std::string some_of(const std::vector<std::string_view>& names);
// Such as "40 s", "12 min" and "3.5 h".
std::string rough_time(double seconds);

// Valid UTF-8 with no control characters, whatever the bytes were.
std::string as_text(std::string_view bytes);

}  // namespace leash::ops
