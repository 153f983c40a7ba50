#include "ops/trouble.h"

#include <fmt/format.h>

#include <utility>

#include "log/hindrance.h"
#include "ops/names.h"

namespace leash::ops {
namespace {

constexpr double kLowDiskHours = 48;
constexpr double kFullDiskS = 60;

std::optional<std::string> fault_of(const std::string& model, wire::Cause cause,
                                    const std::string& reason) {
  switch (cause) {
    case wire::MODEL_FAILS:
      if (reason.empty()) return model + " fails on its frames; the server's log says why";
      return fmt::format("{} fails on its frames ({})", model, as_text(reason));
    case wire::OVER_LIMITS:
      return model + " gives it plans that are malformed, or over its max_speed or max_turn_rate";
    case wire::TOO_LATE:
      return model + " gives it plans that come too late to start";
    default:
      return std::nullopt;
  }
}

std::string model_of(const RobotState& robot) {
  const std::string& pin = robot.model_version();
  return pin.empty() ? "the model" : fmt::format("the model version {:?}", pin);
}

std::optional<std::string> why_no_plans(const RobotState& robot,
                                        const std::optional<Versions>& served) {
  const std::string& pin = robot.model_version();
  if (robot.cause() != wire::NO_SERVERS)
    return fault_of(robot.on_fallback() ? "its fallback" : model_of(robot), robot.cause(),
                    robot.reason());
  if (pin.empty() || !served || served->contains(pin)) return "its relay has no server for it";
  return fmt::format("it is pinned to {}, which no server has", model_of(robot));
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

std::optional<std::string> hindrance_of(const RobotState& robot) {
  const auto reason = static_cast<log::Hindrance::Reason>(robot.telemetry().hindrance());
  if (reason == log::Hindrance::NONE) return std::nullopt;
  const std::string& note = robot.telemetry().note();
  return fmt::format("{}{}{}", log::describe(reason), note.empty() ? "" : "; ", as_text(note));
}

std::optional<std::string> pause_of(const RobotState& robot) {
  if (state_of(robot) == kHeld) return "held in traffic for " + rough_time(robot.held_ms() / 1e3);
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

std::optional<Trouble> trouble_of(const RobotState& robot, const std::optional<Versions>& served) {
  const wire::Telemetry& telemetry = robot.telemetry();
  if (robot.doubled()) return Trouble{&robot, Trouble::kDoubled, "two running robots use this key"};
  if (state_of(robot) == kUnheard) {
    return Trouble{&robot, Trouble::kUnheard, "unheard for " + rough_time(robot.silent_ms() / 1e3)};
  }
  // A base's fault stands until someone clears it, even if the robot has no task or has exited.
  if (state_of(robot) == wire::HALTED || telemetry.hindrance() == log::Hindrance::BASE_OVERRAN ||
      telemetry.hindrance() == log::Hindrance::BASE_ASTRAY) {
    const auto why = hindrance_of(robot);
    return Trouble{&robot, Trouble::kHalted, why ? "halted: " + *why : "halted"};
  }
  if (robot.has_sign_off()) return std::nullopt;
  if (robot.motion() == wire::WAITING) {
    if (auto why = why_no_plans(robot, served))
      return Trouble{&robot, Trouble::kNoPlans, std::move(*why)};
  }
  // To stop a version's servers is one way to roll it back, and no trouble.
  if (robot.on_fallback() && served && served->contains(robot.model_version())) {
    const auto fault = fault_of(model_of(robot), robot.pin_cause(), robot.reason());
    return Trouble{&robot, Trouble::kOnFallback,
                   fault.value_or(model_of(robot) + " has no server that can plan for it"), !fault};
  }
  if (robot.creep_plan_ms() > 0) {
    return Trouble{
        &robot, Trouble::kCreeping,
        fmt::format("its camera gives a frame every {} ms, and a plan drives for only {} "
                    "ms; it needs a faster camera or model, or a later expiry",
                    telemetry.frame_period_ms(), robot.creep_plan_ms())};
  }
  if (telemetry.has_log_hours_left() && telemetry.log_hours_left() < kLowDiskHours) {
    const double left_s = telemetry.log_hours_left() * 3600.0;
    if (left_s < kFullDiskS) return Trouble{&robot, Trouble::kDiskLow, "its disk is full"};
    return Trouble{&robot, Trouble::kDiskLow, "its disk is full in " + rough_time(left_s)};
  }
  if (!telemetry.note().empty())
    return Trouble{&robot, Trouble::kRestrained, as_text(telemetry.note())};
  if (telemetry.missed_ticks() == 0) return std::nullopt;
  return Trouble{
      &robot, Trouble::kMissedTicks,
      fmt::format("missed {} since its boot", counted(telemetry.missed_ticks(), "tick"))};
}

}  // namespace leash::ops
