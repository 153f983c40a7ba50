#include "log/inspect/json.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "base/time.h"
#include "log/inspect/words.h"
#include "log/velocities.h"

namespace leash::log {

std::string json_text(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string json_fields_of(const Schedule& plan) {
  std::string steps;
  for (const Velocity step : unpack(plan.steps())) {
    if (!steps.empty()) steps += ',';
    steps += fmt::format(FMT_COMPILE(R"({{"v":{},"w":{}}})"), step.linear_um_s / 1e6,
                         step.angular_urad_s / 1e6);
  }
  std::string values;
  for (const NamedValue& named : plan.named()) {
    if (!values.empty()) values += ',';
    values += json_text(named.name()) + ':' + nlohmann::json(named.value()).dump();
  }
  return fmt::format(
      R"("model_version":{},"server":{},"person":{},"relay":{},"epoch":{},"slowed":{},)"
      R"("step_ms":{},"steps":[{}],"values":{{{}}})",
      json_text(plan.model_version()), json_text(plan.server()), json_text(plan.person()),
      json_text(plan.relay()), plan.epoch(),
      std::isfinite(plan.slowed()) ? std::max(1.0F, plan.slowed()) : 1, plan.step_us() / 1e3, steps,
      values);
}

std::string json_of(const Schedule& plan, const Boot& boot) {
  return fmt::format(R"({{"boot":"{:016x}","frame":{},"age_ms":{},{}}})", boot.id(), plan.frame(),
                     1e3 * to_seconds(frame_age(plan, plan.first_tick(), boot)),
                     json_fields_of(plan));
}

}  // namespace leash::log
