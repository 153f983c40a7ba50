#include "ops/fleet/trouble.h"

#include <fmt/format.h>

#include <bit>
#include <utility>

#include "base/build.h"
#include "guard/limits.h"
#include "log/hindrance.h"
#include "ops/names.h"
#include "wire/plea.h"

namespace leash::ops {
namespace {

// A robot may stand under its local stop to let another pass, but not for this long.
constexpr std::uint32_t kLongestBriefStopMs = 60'000;
constexpr double kLowDiskHours = 48;
constexpr double kFullDiskS = 60;

// Longer than any lease.
constexpr std::uint32_t kPlanlessAfterMs = 3000;
// Of the time that a plan may take. A usual model needs the rest.
constexpr double kOwnShare = 0.25;
// A call that is cancelled for being late has taken nearly all of it.
constexpr double kModelsShare = 0.9;
constexpr std::uint32_t kDelayWorthNamingMs = 50;
// Of its turn. At the default ramps, a robot with plans for so much of it keeps half of its speed.
constexpr std::uint32_t kAmplePercent = 74;
constexpr const char* kHurried =
    "its own software gives it a new task, hold or stop more often than every 2 s, and each "
    "needs a new plan";

// Such as "its camera takes 70 ms, its link 300 ms". Empty if all are short.
std::string long_delays(const Delays& delays) {
  std::string words;
  for (const auto& [what, ms] : {std::pair{"camera", delays.camera_ms()},
                                 {"link", delays.link_ms()},
                                 {"log's disk", delays.sync_ms()}}) {
    if (ms < kDelayWorthNamingMs) continue;
    words += fmt::format("{}its {} takes {} ms", words.empty() ? "" : ", ", what, ms);
  }
  return words;
}

// If the robot's own delays leave a model too little time.
std::optional<std::string> own_lateness(const RobotState& robot) {
  const Delays& delays = robot.delays();
  const double own_ms = 1.0 * delays.camera_ms() + delays.link_ms() + delays.sync_ms();
  const std::string words = long_delays(delays);
  if (words.empty() || own_ms <= kOwnShare * delays.allowed_ms()) return std::nullopt;
  if (delays.model_ms() > kModelsShare * delays.allowed_ms())
    return std::nullopt;  // No robot could be in time.
  return fmt::format(
      "{}, of the {} ms within which a plan must start{}", words, delays.allowed_ms(),
      delays.model_ms() == 0 ? ""
                             : fmt::format(", and the model at least {} ms", delays.model_ms()));
}

std::optional<std::string> fault_of(const RobotState& robot, const std::string& model,
                                    wire::Cause cause) {
  switch (cause) {
    case wire::MODEL_FAILS:
      if (robot.reason().empty()) return model + " fails on its frames; the server's log says why";
      return fmt::format("{} fails on its frames ({})", model, as_text(robot.reason()));
    case wire::FRAMES_LOST:
      return "the path to its relay passes heartbeats and loses its frames; check that it carries "
             "packets of 1,280 bytes, and has room for them";
    case wire::OVER_LIMITS:
      if (!robot.reason().empty()) {
        return fmt::format("{} gives it plans that it cannot use ({})", model,
                           as_text(robot.reason()));
      }
      return model +
             " gives it plans that are over its max_speed or max_turn_rate, malformed, or too "
             "short";
    case wire::TOO_LATE:
      if (const auto own = own_lateness(robot)) return "its plans would come too late: " + *own;
      if (const Delays& delays = robot.delays();
          !robot.on_fallback() && delays.model_ms() > 0 &&
          delays.model_ms() <= kModelsShare * delays.allowed_ms()) {
        return fmt::format(
            "its plans come too late to start, though {} usually takes {} ms of the {} allowed; "
            "check for held-up packets and slow calls",
            model, delays.model_ms(), delays.allowed_ms());
      }
      return model + " gives it plans that come too late to start";
    default:
      return std::nullopt;
  }
}

std::string model_of(const RobotState& robot) {
  const std::string& pin = robot.model_version();
  return pin.empty() ? "the model" : fmt::format("the model version {:?}", pin);
}

// A relay gives no cause while it tries again, so the robot remembers the last.
wire::Cause cause_of(const RobotState& robot) {
  if (robot.cause() != wire::NO_CAUSE) return robot.cause();
  switch (robot.telemetry().last_failure()) {
    case log::Hindrance::TOO_LATE:
      return wire::TOO_LATE;
    case log::Hindrance::OVER_LIMITS:
      return wire::OVER_LIMITS;
    case log::Hindrance::MODEL_FAILS:
      return wire::MODEL_FAILS;
    default:
      return wire::NO_CAUSE;
  }
}

// In a longer hold, nothing shows whether a failure has passed.
bool is_briefly_held(const RobotState& robot) {
  return state_of(robot) == kHeld && robot.held_by().empty() && robot.held_ms() < kPlanlessAfterMs;
}

std::optional<Trouble> lack_of_plans(const RobotState& robot,
                                     const std::optional<Versions>& served) {
  if (robot.motion() != wire::WAITING && !is_briefly_held(robot)) return std::nullopt;
  const auto because = [&](std::string words, bool vague = false) {
    return Trouble{&robot, Trouble::kNoPlans, std::move(words), vague};
  };
  const std::string& pin = robot.model_version();
  if (robot.relay_catching_up()) {
    return because("its relay steers no robot, since it may have missed an order");
  }
  if (robot.cause() == wire::NO_SERVERS) {
    if (pin.empty() || !served || served->contains(pin)) {
      return because("its relay has no server for it");
    }
    return because(fmt::format("it is pinned to {}, which no server has", model_of(robot)));
  }
  const bool lasts = robot.telemetry().unplanned_ms() >= kPlanlessAfterMs;
  const std::string model = robot.on_fallback() ? "its fallback" : model_of(robot);
  if (auto why = fault_of(robot, model, lasts ? cause_of(robot) : robot.cause())) {
    return because(*std::move(why));
  }
  if (!lasts || robot.telemetry().last_failure() != log::Hindrance::NO_PLANS) return std::nullopt;
  if (robot.telemetry().spent().creep().cause() == wire::Spent::STARTING) return because(kHurried);
  if (const auto own = own_lateness(robot)) return because("its turns bring no plan: " + *own);
  return because(
      "its turns bring no plan, and the cause is not known; check that its link carries large "
      "packets",
      true);
}

std::string holder_of(const RobotState& robot) {
  return robot.held_by().empty() ? "in traffic" : "by order " + as_text(robot.held_by());
}

std::string reason_in_words(int hindrance, const RobotState& robot) {
  const std::string words(log::describe(static_cast<log::Hindrance::Reason>(hindrance)));
  return hindrance == log::Hindrance::HELD ? words + " " + holder_of(robot) : words;
}

std::string words_for(int hindrance, const RobotState& robot) {
  const wire::Telemetry& telemetry = robot.telemetry();
  return fmt::format("{}{}{}", reason_in_words(hindrance, robot),
                     telemetry.note().empty() ? "" : "; ", as_text(telemetry.note()));
}

// Of the log or the base. A robot that stands may well have its camera or its stop node turned off.
bool is_breakdown(int hindrance) {
  using log::Hindrance;
  constexpr std::array kBreakdowns{Hindrance::LOG_FAILED,        Hindrance::LOG_STALLED,
                                   Hindrance::RESTRAINT_UNSAVED, Hindrance::BASE_ASTRAY,
                                   Hindrance::BASE_NOT_AT_REST,  Hindrance::BASE_UNWATCHED,
                                   Hindrance::KEEPER_UNHEARD,    Hindrance::KEEPER_LINK_POOR,
                                   Hindrance::KEEPER_REFUSED,    Hindrance::COMMANDS_LATE};
  return std::ranges::count(kBreakdowns, hindrance) > 0;
}

std::optional<Trouble> halt_of(const RobotState& robot) {
  const wire::Telemetry& telemetry = robot.telemetry();
  // A fault of the base stands until someone clears it, even if the robot has no task or has
  // exited.
  if (state_of(robot) == wire::HALTED || log::is_base_fault(telemetry.hindrance()) ||
      (is_breakdown(telemetry.hindrance()) && !robot.has_sign_off())) {
    const auto why = hindrance_of(robot);
    return Trouble{&robot, Trouble::kHalted, why ? "halted: " + *why : "halted"};
  }
  if (should_work(robot) && robot.restarts()) {
    return Trouble{&robot, Trouble::kHalted, "its program restarts again and again"};
  }
  if (!has_task(robot) || telemetry.recurring_halt() == log::Hindrance::NONE) return std::nullopt;
  return Trouble{
      &robot, Trouble::kHalted,
      "has not advanced a metre since it halted: " + words_for(telemetry.recurring_halt(), robot)};
}

std::optional<Trouble> plea_of(const RobotState& robot) {
  if (!robot.telemetry().has_plea() || robot.has_sign_off()) return {};
  const wire::Plea& plea = robot.telemetry().plea();
  return Trouble{&robot, Trouble::kStuck,
                 fmt::format("{} (for {})", as_text(describe(plea)), rough_time(plea.waited_s()))};
}

std::optional<Trouble> fallback_of(const RobotState& robot, const std::optional<Versions>& served) {
  // To stop a version's servers is one way to roll it back, and no trouble.
  if (!robot.on_fallback() || !served || !served->contains(robot.model_version())) return {};
  const auto fault = fault_of(robot, model_of(robot), robot.pin_cause());
  return Trouble{&robot, Trouble::kOnFallback,
                 fault.value_or(model_of(robot) + " has no server that can plan for it"), !fault};
}

std::optional<std::string> fault_of(const RobotState& robot, wire::Spent::Use use) {
  switch (use) {
    case wire::Spent::NO_RELAY:
      return "it hears no relay";
    case wire::Spent::NO_SERVERS:
      return "its relay has no server for it";
    case wire::Spent::TOO_LATE:
      return fault_of(robot, model_of(robot), wire::TOO_LATE);
    case wire::Spent::OVER_LIMITS:
      return fault_of(robot, model_of(robot), wire::OVER_LIMITS);
    case wire::Spent::MODEL_FAILS:
      return fault_of(robot, model_of(robot), wire::MODEL_FAILS);
    case wire::Spent::FRAMES_LOST:
      return fault_of(robot, model_of(robot), wire::FRAMES_LOST);
    default:
      return std::nullopt;
  }
}

std::string why_it_creeps(const RobotState& robot, const wire::Spent::Creep& creep) {
  if (const auto why = fault_of(robot, creep.cause())) return "at times " + *why;
  if (creep.cause() == wire::Spent::STARTING) return kHurried;
  if (creep.percent() >= kAmplePercent) {
    return "it brakes in each short gap between plans, and speeds up too gently to make that good; "
           "it needs a higher max_accel, a stop_within_m or a later expiry";
  }
  const std::uint32_t period_ms = robot.telemetry().frame_period_ms();
  const std::string delays = long_delays(robot.delays());
  // A plan drives until the next one starts, which is a frame later at the soonest.
  if (delays.empty() && creep.plan_ms() >= period_ms) {
    return fmt::format(
        "a plan drives for {} ms, and the next comes long after; check for late answers, for lost "
        "or held-up packets, and that plans last until the expiry",
        creep.plan_ms());
  }
  return fmt::format("its camera gives a frame every {} ms, and a plan drives for only {} ms; {}",
                     period_ms, creep.plan_ms(),
                     delays.empty() ? "it needs a faster camera or model, or a later expiry"
                                    : delays + "; cut that, or the model's time");
}

std::optional<Trouble> creep_of(const RobotState& robot) {
  const wire::Spent& spent = robot.telemetry().spent();
  if (!wants_to_move(robot) && !(is_briefly_held(robot) && has_task(robot))) return std::nullopt;
  if (spent.has_creep()) {
    return Trouble{&robot, Trouble::kCreeping,
                   fmt::format("{} (plans drove {}% of its turn, at {}% of its top speed)",
                               why_it_creeps(robot, spent.creep()), spent.creep().percent(),
                               spent.creep().speed_percent())};
  }
  const auto why = fault_of(robot, spent.recovers_from());
  if (!why) return std::nullopt;
  return Trouble{&robot, Trouble::kCreeping,
                 "it has yet to drive steadily after this failure: " + *why};
}

std::optional<Trouble> lack_of_disk(const RobotState& robot) {
  const wire::Telemetry& telemetry = robot.telemetry();
  if (!telemetry.has_log_hours_left() || !(telemetry.log_hours_left() < kLowDiskHours)) return {};
  const double left_s = telemetry.log_hours_left() * 3600.0;
  if (left_s < kFullDiskS) return Trouble{&robot, Trouble::kDiskLow, "its disk is full"};
  return Trouble{&robot, Trouble::kDiskLow, "its disk is full in " + rough_time(left_s)};
}

std::optional<Trouble> unarchived_log(const RobotState& robot) {
  constexpr std::uint32_t kBehindAfterS = 180;
  const std::uint32_t behind_s = robot.telemetry().archive_behind_s();
  if (behind_s < kBehindAfterS) {
    if (!robot.telemetry().bucket_fails()) return {};
    return Trouble{&robot, Trouble::kLogBehind,
                   "the archive's bucket is slow, full, down or refusing; the archive's log says "
                   "which"};
  }
  return Trouble{
      &robot, Trouble::kLogBehind,
      fmt::format("the archive has lacked some of its records for {}", rough_time(behind_s))};
}

std::optional<Trouble> silent_radio(const RobotState& robot) {
  const std::uint32_t silent = robot.telemetry().silent_interfaces();
  if (silent == 0) return {};
  return Trouble{&robot, Trouble::kRadioDown,
                 fmt::format("number {} of its `interfaces` does not reach its relay",
                             std::countr_zero(silent) + 1)};
}

}  // namespace

Versions versions_in(const States& states) {
  Versions versions;
  for (const RelayState& relay : states.relays()) {
    for (const ServerState& server : relay.servers()) {
      if (health_of(server) != kServerUnheard) versions.insert(server.model_version());
    }
  }
  return versions;
}

bool is_brief_stop(const RobotState& robot) {
  const auto reason = robot.telemetry().hindrance();
  return (reason == log::Hindrance::LOCAL_STOP || reason == log::Hindrance::AWAITS_NODES) &&
         robot.halted_ms() <= kLongestBriefStopMs;
}

std::optional<bool> is_stuck(const RobotState& robot) {
  const wire::Telemetry& telemetry = robot.telemetry();
  if (!is_heard(robot)) return {};
  // Any other plea would hide that one. A robot of another build may never judge itself.
  if (telemetry.has_plea())
    return telemetry.plea().why() <= wire::Plea::BLOCKED ? std::optional(true) : std::nullopt;
  return telemetry.has_x_m() && telemetry.build() == build() ? std::optional(false) : std::nullopt;
}

std::optional<std::string> hindrance_of(const RobotState& robot) {
  if (robot.telemetry().hindrance() == log::Hindrance::NONE) return std::nullopt;
  std::string words = words_for(robot.telemetry().hindrance(), robot);
  for (const int other : robot.telemetry().other_hindrances()) {
    words += "; also, " + reason_in_words(other, robot);
  }
  return words;
}

std::optional<std::string> pause_of(const RobotState& robot) {
  if (state_of(robot) == kHeld) {
    return fmt::format("held {} for {}", holder_of(robot), rough_time(robot.held_ms() / 1e3));
  }
  if (!robot.has_sign_off()) return std::nullopt;
  const wire::SignOff& sign_off = robot.sign_off();
  std::string words = fmt::format("signed off {} ago", rough_time(robot.silent_ms() / 1e3));
  if (sign_off.unfinished() == 0) return words;
  words += ", with " + counted(sign_off.unfinished(), "unfinished task");
  for (const char* before = ":"; const std::string& task : sign_off.tasks()) {
    words += fmt::format("{} \"{}\"", std::exchange(before, ","), as_text(task));
  }
  return std::cmp_less(sign_off.tasks_size(), sign_off.unfinished()) ? words + ", ..." : words;
}

std::vector<std::string> notes_of(const RobotState& robot) {
  if (!is_heard(robot)) return {};
  const wire::Telemetry& telemetry = robot.telemetry();
  std::vector<std::string> notes;
  if (!telemetry.restraints().empty()) {
    notes.push_back("under " + as_text(telemetry.restraints()));
  } else if (robot.has_speed_limit_m_s()) {
    notes.push_back(fmt::format("limited to {:.3g} m/s", robot.speed_limit_m_s()));
  }
  const int hindrance = telemetry.hindrance();
  if (state_of(robot) == wire::PARKED && hindrance != log::Hindrance::NONE &&
      hindrance != log::Hindrance::HELD && !halt_of(robot)) {
    notes.push_back("could not drive now: " + words_for(hindrance, robot));
  } else if (!telemetry.note().empty()) {
    notes.push_back(as_text(telemetry.note()));
  }
  if (telemetry.slowest_stop_ms() > guard::kStopWithin / 1ms) {
    notes.push_back(fmt::format("the slowest of its {} took {} ms, and the last {} ms",
                                counted(telemetry.timed_stops(), "timed stop"),
                                telemetry.slowest_stop_ms(), telemetry.last_stop_ms()));
  }
  if (telemetry.clips_unarchived() > 0) {
    notes.push_back(fmt::format("deleted {} before the archive had confirmed them",
                                counted(telemetry.clips_unarchived(), "clip file")));
  }
  if (telemetry.clips_refused() > 0) {
    notes.push_back(fmt::format("lacks {} of an incident or takeover: clips_gb_a_day was spent",
                                counted(telemetry.clips_refused(), "clip")));
  }
  if (telemetry.missed_ticks() > 0) {
    notes.push_back(
        fmt::format("missed {} since its boot", counted(telemetry.missed_ticks(), "tick")));
  }
  return notes;
}

std::vector<Trouble> troubles_of(const RobotState& robot, const std::optional<Versions>& served) {
  if (robot.doubled()) return {{&robot, Trouble::kDoubled, "two running robots use this key"}};
  if (state_of(robot) == kUnheard) {
    const std::string time = rough_time(robot.silent_ms() / 1e3);
    return {{&robot, Trouble::kUnheard,
             robot.out_of_sight() ? "its relay went out of sight " + time + " ago"
                                  : "unheard for " + time + (robot.from_file() ? " or more" : "")}};
  }
  std::vector<Trouble> troubles;
  const auto add = [&](std::optional<Trouble> trouble) {
    if (!trouble) return false;
    troubles.push_back(*std::move(trouble));
    return true;
  };
  const bool is_blocked =
      add(plea_of(robot)) && robot.telemetry().hindrance() == log::Hindrance::BLOCKED;
  const bool halted = is_blocked || add(halt_of(robot));
  if (robot.has_sign_off()) return troubles;
  if (!halted && !add(lack_of_plans(robot, served))) {
    add(fallback_of(robot, served));
    add(creep_of(robot));
  }
  add(lack_of_disk(robot));
  add(silent_radio(robot));
  add(unarchived_log(robot));
  return troubles;
}

std::optional<Trouble> trouble_of(const RobotState& robot, const std::optional<Versions>& served) {
  std::vector<Trouble> troubles = troubles_of(robot, served);
  return troubles.empty() ? std::nullopt : std::optional(std::move(troubles.front()));
}

}  // namespace leash::ops
