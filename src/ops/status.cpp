#include "ops/status.h"

#include <thread>

#include "io/clock.h"
#include "ops/picture.h"

namespace leash::ops {
namespace {

constexpr Duration kMeasureFor = 2s;

// Such as "3 parked, 40 driving".
std::string listed(const Json& counts) {
  std::string text;
  for (const auto& [what, count] : counts.items()) {
    if (count != 0) text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count.dump(), what);
  }
  return text.empty() ? "none" : text;
}

std::string text_of(const Json& value) {
  return value.is_string() ? std::string(value) : value.dump();
}

std::string percent(const Json& share) {
  return share.is_null() ? "-" : fmt::format("{:.0f}%", 100 * share.get<double>());
}

std::string row(const Json& name, const Json& cells) {
  std::string text = fmt::format("{:<24}", text_of(name));
  for (const Json& cell : cells) text += fmt::format("{:>9}", text_of(cell));
  return text + '\n';
}

std::string to_text(const Json& status) {
  const Json& speed = status["metres_per_s"];
  std::string text = fmt::format(
      "Robots    {}\nDriving   {:.1f} m/s in all; a plan for {} of the time wanted; longest wait "
      "{:.1f} s\nRefused   {}\n\n",
      listed(status["robots"]), speed.is_null() ? 0 : speed.get<double>(),
      percent(status["fresh_share"]), status["wait_max_s"].get<double>(),
      listed(status["refusals"]));

  text += row("Relay", {"state", "robots", "slots", "busy", "load"});
  for (const Json& relay : status["relays"]) {
    text += relay.contains("why")
                ? row(relay["name"], {relay["state"], "  " + text_of(relay["why"])})
                : row(relay["name"], {relay["state"], relay["robots"], relay["slots"],
                                      relay["busy_slots"], percent(relay["load"])});
  }
  if (status["unseen_relays"] != 0) {
    text += status["unseen_relays"].dump() +
            " more cannot be seen from here. Their robots are left out.\n";
  }
  text += '\n' + row("Model", {"well", "cold", "slow", "wrong", "ms"});
  for (const Json& model : status["models"]) {
    text += row(model["version"],
                {model["well"], model["cold"], model["slow"], model["wrong"], model["latency_ms"]});
    for (const Json& server : model["first_unwell"]) {
      text += fmt::format("  {} is {}\n", text_of(server["name"]), text_of(server["health"]));
    }
  }
  const Json& trouble = status["robots_in_trouble"];
  if (trouble["count"] != 0) text += "\nRobots in trouble: " + trouble["count"].dump() + '\n';
  for (const Json& robot : trouble["first"]) {
    text += fmt::format("  {}: {}\n", text_of(robot["name"]), text_of(robot["trouble"]));
  }
  return text;
}

}  // namespace

Result<std::string> fleet_status(Relays relays, bool as_json) {
  Survey survey(std::move(relays));
  Picture picture;
  for (const Duration wait : {0us, kMeasureFor}) {
    std::this_thread::sleep_for(wait);
    const Instant now = io::system_clock().now();
    picture.update(now, 0, survey.ask());
    if (const Round& round = picture.round(); round.answered.empty()) {
      return fail("no relay answered ({}): give the address in a relay's `http` key",
                  round.states.silent().empty() ? "none was given" : round.states.silent(0).why());
    }
  }
  return as_json ? picture.status().dump(2) + '\n' : to_text(picture.status());
}

}  // namespace leash::ops
