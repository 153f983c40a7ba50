#include "ops/names.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <iterator>
#include <span>

namespace leash::ops {

std::size_t state_of(const RobotState& robot) {
  if (robot.has_sign_off()) return kSignedOff;
  if (robot.silent_ms() > kUnheardAfterMs) return kUnheard;
  if (robot.motion() == wire::PARKED && robot.has_held_ms()) return kHeld;
  return std::min(static_cast<std::size_t>(robot.motion()), kUnheard);
}

bool is_heard(const RobotState& robot) {
  return !robot.has_sign_off() && state_of(robot) != kUnheard;
}

bool wants_to_move(const RobotState& robot) {
  const std::size_t state = state_of(robot);
  return state == wire::WAITING || state == wire::DRIVING || state == wire::BRAKING;
}

bool waits_for_slot(const RobotState& robot) {
  return state_of(robot) == wire::WAITING &&
         ((robot.cause() == wire::NO_TURN && !robot.has_full_cell()) ||
          robot.cause() == wire::NO_SERVERS);
}

bool has_task(const RobotState& robot) {
  return !robot.has_sign_off() && (robot.motion() != wire::PARKED || robot.has_held_ms());
}

bool should_work(const RobotState& robot) {
  return has_task(robot) || (robot.restarts() && !robot.has_sign_off());
}

bool has_place(const RobotState& robot) {
  const wire::Telemetry& told = robot.telemetry();
  return told.has_x_m() && std::isfinite(told.x_m() + told.y_m());
}

double speed_of(const RobotState& robot) {
  const Rates& rates = robot.rates();
  return rates.has_measured_m_s() ? rates.measured_m_s() : rates.metres_per_s();
}

std::uint64_t millimetres_in(const wire::Telemetry& telemetry) {
  return telemetry.has_measured_mm() ? telemetry.measured_mm() : telemetry.driven_mm();
}

std::string boot_of(const RobotState& robot) { return fmt::format("{:016x}", robot.boot()); }

std::string_view site_of(const RelayState& relay) {
  return is_hub(relay) ? kHubsSite : relay.site().name();
}

std::string_view customer_of(std::string_view robot) {
  const std::size_t slash = robot.find('/');
  return robot.substr(0, slash == std::string::npos ? 0 : slash);
}

bool in_reserve(const RelayState& relay) {
  return relay.duty() == static_cast<std::uint32_t>(relay::Duty::kReserve) && !relay.draining();
}

bool is_open(const RelayState& relay) { return relay.open() && !relay.catching_up(); }

bool wants_slots(const RelayState& relay) {
  return std::ranges::any_of(relay.wanted(), [](const Wanted& some) { return some.slots() > 0; }) ||
         std::ranges::any_of(relay.robots(), wants_to_move);
}

std::size_t health_of(const ServerState& server) {
  // A relay takes a silent server for a cold one first.
  const bool cold = server.health() == kCold;
  if (server.silent_ms() > (cold ? kUnheardAfterMs / 2 : kUnheardAfterMs)) return kServerUnheard;
  if (server.health() == static_cast<std::uint32_t>(relay::ServerHealth::kUnreached)) return kLate;
  return std::min<std::size_t>(server.health(), kServerUnheard - 1);
}

double lent_by(const ServerState& server) {
  return server.credit() > 0 ? std::min(server.credit(), 1e6F) : static_cast<double>(server.lent());
}

std::pair<double, std::uint64_t> slots_of(const RelayState& relay) {
  double lent = 0;
  std::uint64_t busy = 0;
  for (const ServerState& server : relay.servers()) {
    lent += lent_by(server);
    busy += server.busy();
  }
  return {lent, busy};
}

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string some_of(const std::vector<std::string_view>& names) {
  const std::size_t shown = std::min<std::size_t>(names.size(), 3);
  const std::string text = as_text(fmt::to_string(fmt::join(std::span(names).first(shown), ", ")));
  return shown == names.size() ? text : fmt::format("{} and {} more", text, names.size() - shown);
}

std::string rough_time(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

std::string as_text(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  constexpr utf::code_point kReplacement = 0xfffd;
  std::string text;
  for (auto next = bytes.begin(); next != bytes.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(next, bytes.end());
    const bool control = code < 0x20 || (code >= 0x7f && code < 0xa0);
    utf::utf_traits<char>::encode(control || !utf::is_valid_codepoint(code) ? kReplacement : code,
                                  std::back_inserter(text));
  }
  return text;
}

}  // namespace leash::ops
