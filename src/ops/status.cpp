#include "ops/status.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <thread>

#include "guard/limits.h"
#include "io/clock.h"
#include "ops/documents.h"
#include "ops/fleet/orders.h"

namespace leash::ops {
namespace {

// Rates are known at once, unless robots or relays have only just started.
constexpr int kMostRounds = 3;
// Only time tells two nodes with one key from one that has restarted.
constexpr int kMostRoundsInDoubt = 8;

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

std::string with_unit(const Json& value, std::string_view unit) {
  return value.is_null() ? "unknown" : fmt::format("{:.1f} {}", value.get<double>(), unit);
}

std::string row(const Json& name, const Json& cells, std::string_view rest = "") {
  std::string text = fmt::format("{:<20}", text_of(name));
  for (const Json& cell : cells)
    text += fmt::format(" {:>8}", cell.is_null() ? "-" : text_of(cell));
  return fmt::format("{}{}{}\n", text, rest.empty() ? "" : "  ", rest);
}

std::string verdict_text(const Json& findings) {
  std::string text;
  for (const Json& finding : findings) {
    text += fmt::format("{:<10}{}\n", boost::to_upper_copy(text_of(finding["level"])),
                        text_of(finding["words"]));
  }
  return text;
}

std::string pool_text(const Json& pool) {
  if (pool.is_null()) return "";
  std::string text = "Pool      " + text_of(pool["words"]);
  if (const Json& waits = pool["longest_waits"]; !waits.empty()) {
    text += fmt::format(" Longest wait: {}, {}.", text_of(waits[0]["name"]),
                        rough_time(waits[0]["waited_s"]));
  }
  return text + '\n';
}

std::string stops_text(const Json& slowest_s) {
  if (slowest_s.is_null()) return "none has been timed by odometry";
  return fmt::format("the slowest took {:.0f} ms by odometry", 1e3 * slowest_s.get<double>());
}

std::string robots_text(std::string_view title, const Json& robots, const char* key) {
  if (robots["count"] == 0) return "";
  std::string text = fmt::format("\n{}: {}\n", title, robots["count"].dump());
  for (const Json& robot : robots["first"]) {
    text += fmt::format("  {}: {}\n", text_of(robot["name"]), text_of(robot[key]));
  }
  return robots["count"] > robots["first"].size() ? text + "  --all lists the rest\n" : text;
}

std::string lines_text(const Json& lines) {
  std::string text = lines.empty() ? "" : fmt::format("\nThin lines: {}\n", lines.size());
  for (const Json& line : lines)
    text += fmt::format("  {}: {}\n", text_of(line["site"]), text_of(line["words"]));
  return text;
}

std::string relays_text(const Json& status) {
  std::string text = row("Relay", {"state", "robots", "slots", "busy", "load", "keyring"}, "build");
  for (const Json& relay : status["relays"]) {
    text +=
        relay.contains("why")
            ? row(relay["name"], Json::array({relay["state"]}), text_of(relay["why"]))
            : row(relay["name"],
                  {relay[relay["state"] == "open" ? "duty" : "state"], relay["robots"],
                   relay["slots"], relay["busy_slots"], percent(relay["load"]), relay["keyring"]},
                  relay["build"].is_null() ? "-" : text_of(relay["build"]));
  }
  return text;
}

std::string models_text(const Json& models) {
  std::string text = row("Model", {"well", "cold", "slow", "late", "wrong", "unheard", "ms"});
  for (const Json& model : models) {
    text += row(model["version"], {model["well"], model["cold"], model["slow"], model["late"],
                                   model["wrong"], model["unheard"], model["latency_ms"]});
    if (model.value("cut_short", false) || model["latency_ms"] > guard::kMaxAcceptWithin / 1ms) {
      text += "  Calls this slow are cancelled, so the model may be slower still.\n";
    }
    for (const Json& server : model["first_unwell"]) {
      text += fmt::format("  {} is {}\n", text_of(server["name"]), text_of(server["health"]));
    }
  }
  text += '\n' + row("In the last minute",
                     {"planned", "late", "invalid", "failed", "recalled", "unanswered", "pinned"});
  for (const Json& model : models) {
    const Json& calls = model["outcomes"];
    text +=
        row(model["version"],
            {calls["planned"], calls["late"], calls["invalid"], calls["failed"], calls["recalled"],
             fmt::format("{:>10}", text_of(calls["unanswered"])), model["pinned_robots"]});
  }
  return text;
}

std::string fixed(const Json& value, int digits) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), digits);
}

std::string versions_text(const Json& status) {
  const Json& versions = status["versions"];
  if (versions.empty()) return "";
  std::string text = row(
      "Work under", {"robots", "time", "metres", "tasks", "an hour", "task, s", "halts", "stops"});
  for (const Json& work : versions) {
    text +=
        row(work["version"], {work["robots"], rough_time(work["robot_s"]), fixed(work["metres"], 0),
                              work["tasks_done"], fixed(work["tasks_per_robot_hour"], 1),
                              fixed(work["mean_task_s"], 1), work["halts"], work["local_stops"]});
  }
  return fmt::format("{}  {}\n\n", text, text_of(status["versions_span"]));
}

std::string shadows_text(const Json& shadows, const Json& servers) {
  if (shadows.empty() && servers.empty()) return "";
  std::string text =
      row("Shadow", {"calls", "late", "unusable", "m/s off", "rad/s", "opposed"}, "against");
  for (const Json& pair : shadows) {
    text += row(pair["version"],
                {pair["calls"], percent(pair["late_share"]), percent(pair["unusable_share"]),
                 fixed(pair["speeds_apart_m_s"], 3), fixed(pair["turns_apart_rad_s"], 3),
                 percent(pair["opposed_share"])},
                text_of(pair["live_version"]));
  }
  for (const Json& server : servers) {
    text += fmt::format(
        "  {} {}\n", text_of(server["name"]),
        server["ready"] == true ? "runs " + text_of(server["version"]) : "has no ready model");
  }
  return text + '\n';
}

std::string pools_text(const Json& pools) {
  if (std::ranges::all_of(pools, [](const Json& pool) { return pool["name"] == "(own)"; }))
    return "";
  std::string text = row("Pool", {"servers", "slots", "lent", "busy", "lost"});
  for (const Json& pool : pools) {
    text += row(pool["name"], {pool["servers"], pool["slots"], pool["lent_slots"],
                               pool["busy_slots"], pool["lost_slots"]});
  }
  return text + '\n';
}

std::string pods_text(const Json& pods) {
  if (pods.empty()) return "";
  std::string text = row("Pod", {"GPUs", "serving", "health"});
  for (const Json& pod : pods)
    text += row(pod["name"], {pod["gpus"], pod["gpus_serving"], pod["health"]});
  return text + '\n';
}

std::string nodes_text(const Json& status) {
  std::string text = fmt::format("\n{}\n{}\n", relays_text(status), models_text(status["models"]));
  text += versions_text(status) + shadows_text(status["shadows"], status["shadow_servers"]);
  text += pods_text(status["pods"]) + pools_text(status["pools"]) +
          row("Build", {"relays", "servers", "robots"});
  for (const Json& build : status["builds"]) {
    text += row(build["build"].is_null() ? "(not said)" : build["build"],
                {build["relays"], build["servers"], build["robots"]});
  }
  return text + robots_text("Customers in trouble", status["customers"]["in_trouble"], "trouble");
}

// An estate's customers may have thousands.
std::string brief_orders_text(const Json& status, bool all) {
  constexpr std::size_t kMostListed = 20;
  const Json& orders = status["orders"];
  if (all || status["site"] != kHubsSite || orders.size() <= kMostListed)
    return orders_text(orders);
  Json vendors = Json::array();
  for (const Json& order : orders) {
    if (text_of(order["by"]).find('/') == std::string::npos) vendors.push_back(order);
  }
  return fmt::format("{}Orders    {} of customers' own; --all lists them\n", orders_text(vendors),
                     orders.size() - vendors.size());
}

std::string to_text(const Json& status, bool all) {
  const Json& limited = status["robots_with_notes"]["limited"];
  const bool has_nodes = status.contains("relays");
  return fmt::format(
             "{}{}\nRobots    {}{}\nDriving   {} in all; a plan for {} of the time wanted; longest "
             "wait "
             "{}\nStops     {}\nRefused   {}\n{}",
             verdict_text(status["findings"]) + brief_orders_text(status, all),
             has_nodes ? pool_text(status["short_pool"]) : "", listed(status["robots"]),
             limited == 0 ? "" : fmt::format("; {} under a speed limit", limited.dump()),
             with_unit(status["metres_per_s"], "m/s"), percent(status["fresh_share"]),
             with_unit(status["wait_max_s"], "s"), stops_text(status["slowest_stop_s"]),
             listed(status["refusals"]), has_nodes ? nodes_text(status) : "") +
         lines_text(status["thin_lines"]) +
         robots_text("Robots in trouble", status["robots_in_trouble"], "trouble") +
         robots_text("Robots held, or signed off with tasks", status["robots_paused"], "pause") +
         robots_text("Robots with notes", status["robots_with_notes"], "notes");
}

std::string region_text(const Json& region) {
  std::string text = verdict_text(region["findings"]) + orders_text(region["orders"]) + '\n' +
                     row("Site", {"verdict", "robots", "fresh", "wait, s", "own", "borrowed",
                                  "wanted", "reserved", "line"});
  for (const Json& site : region["sites"]) {
    const Json& wait_s = site["wait_max_s"];
    text +=
        row(site["name"], {site["verdict"]["level"], site["robots"], percent(site["fresh_share"]),
                           wait_s.is_null() ? "-" : fmt::format("{:.1f}", wait_s.get<double>()),
                           site["own_slots"], site["borrowed_slots"], site["slots_wanted"],
                           site["reserved_slots"], site["line"]});
  }
  return text + '\n' + pools_text(region["pools"]) + versions_text(region) +
         shadows_text(region["shadows"], region["shadow_servers"]) +
         "For one site's relays and robots, give only its address.\n";
}

Json cluster_json(const Monitor& monitor, StatusForm form) {
  Json status = status_json(monitor.fleet(), monitor.findings());
  if (form.all) {
    status["customers"] = customers_json(monitor.fleet());
    status["robots_in_trouble"]["first"] = troubles_json(monitor.fleet());
    status["robots_paused"] = paused_json(monitor.fleet());
    status["robots_with_notes"] = notes_json(monitor.fleet());
    status["all_robots"] = robots_json(monitor.fleet());
    status["all_servers"] = servers_json(monitor.fleet());
  }
  return status;
}

Status status_of(const Monitor& monitor, const Json& status, StatusForm form) {
  return {monitor.findings().front().level,
          form.json ? status.dump(2) + '\n' : to_text(status, form.all)};
}

}  // namespace

Result<Status> customer_status(const control_room::Accounts& accounts, StatusForm form) {
  States states;
  states.set_customer(accounts.site);
  for (const std::string& account : accounts.given) {
    RelayState& hub = *states.add_relays();
    if (!hub.ParseFromString(account)) return fail("a hub's answer is damaged");
    hub.mutable_orders()->Add(accounts.orders.begin(), accounts.orders.end());
    // An account may be seconds older than the orders.
    for (RobotState& robot : *hub.mutable_robots()) {
      auto& ids = *robot.mutable_obeys();
      ids.erase(std::remove_if(ids.begin(), ids.end(), accounts.is_lifted), ids.end());
    }
  }
  for (const std::string& hub : accounts.silent_hubs) states.add_silent()->set_name(hub);
  Monitor monitor;
  monitor.update(io::system_clock().now(), 0, {std::move(states)});
  Json status = cluster_json(monitor, form);
  for (const char* vendors :
       {"customers", "short_pool", "relays", "unseen_relays", "models", "pods", "versions",
        "versions_span", "shadows", "shadow_servers", "pools", "builds", "all_servers"}) {
    status.erase(vendors);
  }
  return status_of(monitor, status, form);
}

Result<Status> fleet_status(const Relays& relays, StatusForm form) {
  RegionPoller poller(relays);
  Region region;
  const auto answers = [](const SiteSums& site) { return !site.fleet->relays.empty(); };
  const auto lacks_rates = [&](const SiteSums& site) {
    return answers(site) && !site.fleet->figures.metres_per_s;
  };
  for (int rounds = 1;; ++rounds) {
    const Instant now = io::system_clock().now();
    region.update(now, 0, poller.ask());
    if (std::ranges::none_of(region.sites(), answers)) {
      const auto& silent = region.sites().front().fleet->states.silent();
      return fail("no relay answered ({}): give the address in a relay's `http` key",
                  silent.empty() ? "none was given" : silent[0].why());
    }
    const auto needs_more = [&](const SiteSums& site) {
      return (rounds < kMostRounds && lacks_rates(site)) ||
             (rounds < kMostRoundsInDoubt && site.fleet->registry.suspects_doubling());
    };
    if (std::ranges::none_of(region.sites(), needs_more)) break;
    std::this_thread::sleep_for(1s);
  }
  if (const Monitor* monitor = region.alone())
    return status_of(*monitor, cluster_json(*monitor, form), form);
  Json status = region_json(region);
  for (Json& site : status["sites"]) {
    if (form.all) site["status"] = cluster_json(*region.find(site["name"]), form);
  }
  return Status{region.findings().front().level,
                form.json ? status.dump(2) + '\n' : region_text(status)};
}

}  // namespace leash::ops
