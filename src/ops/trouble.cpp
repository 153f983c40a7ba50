#include "ops/trouble.h"

#include <fmt/format.h>

#include "log/hindrance.h"
#include "ops/names.h"
#include "relay/view.h"

namespace leash::ops {
namespace {

constexpr double kLowDiskHours = 48;

std::optional<std::string> why_no_plans(const RobotState& robot,
                                        const std::optional<Versions>& served) {
  const std::string& pin = robot.model_version();
  if (!pin.empty() && served && !served->contains(pin)) {
    return fmt::format("it is pinned to the model version {:?}, which no server has", pin);
  }
  switch (static_cast<relay::Fruitless>(robot.fruitless())) {
    case relay::Fruitless::kFailed:
      return "the model fails on its frames; the server's log says why";
    case relay::Fruitless::kInvalid:
      return "the model's plans for it are malformed, or over its max_speed or max_turn_rate";
    case relay::Fruitless::kLate:
      return "the model's plans for it come too late to start";
    default:
      return std::nullopt;
  }
}

}  // namespace

Versions versions_in(const States& states) {
  Versions versions;
  for (const RelayState& relay : states.relays()) {
    for (const ServerState& server : relay.servers()) versions.insert(server.model_version());
  }
  return versions;
}

std::optional<std::string> hindrance_of(const RobotState& robot) {
  const auto reason = static_cast<log::Hindrance::Reason>(robot.telemetry().hindrance());
  if (reason == log::Hindrance::NONE) return std::nullopt;
  return std::string(log::describe(reason));
}

std::optional<std::string> trouble_of(const RobotState& robot,
                                      const std::optional<Versions>& served) {
  const wire::Telemetry& telemetry = robot.telemetry();
  if (state_of(robot) == kUnheard) return fmt::format("unheard for {} s", robot.silent_ms() / 1000);
  if (telemetry.has_log_hours_left() && telemetry.log_hours_left() < kLowDiskHours) {
    return fmt::format("its disk is full in {:.1f} h", telemetry.log_hours_left());
  }
  if (robot.motion() == wire::HALTED) {
    const auto why = hindrance_of(robot);
    return why ? "halted: " + *why : "halted";
  }
  if (robot.motion() == wire::WAITING) {
    if (auto why = why_no_plans(robot, served)) return why;
  }
  if (telemetry.missed_ticks() == 0) return std::nullopt;
  return fmt::format("missed {} ticks since its boot", telemetry.missed_ticks());
}

}  // namespace leash::ops
