// An answer for a person, and for a program.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "base/time.h"
#include "lab/audit/report.h"
#include "lab/capacity/capacity.h"
#include "lab/capacity/variant.h"

namespace leash::capacity {
namespace {

using Json = nlohmann::ordered_json;

std::int64_t slots_in(const lab::Scenario& fleet, const Outcome& outcome) {
  const Shape shape = whole_shape(fleet, outcome.servers);
  return std::inner_product(
      shape.servers.begin(), shape.servers.end(), fleet.servers.begin(), std::int64_t{0},
      std::plus(),
      [](std::int64_t count, const auto& group) { return count * group.real_slots(); });
}

double metres_per_server_s(const lab::Scenario& fleet, const Outcome& outcome) {
  return outcome.metres_per_s / static_cast<double>(slots_in(fleet, outcome));
}

std::set<std::string_view> bases_in(const lab::Scenario& fleet) {
  std::set<std::string_view> kinds;
  for (const lab::RobotGroup& group : fleet.robots) kinds.insert(group.base.name());
  return kinds;
}

// Rounded down, so that a share that falls short never reads as the wanted one.
std::string percent(double share) {
  return fmt::format("{:.1f}%", std::floor(share * 1000 + 1e-6) / 10);
}

bool has_pods(const lab::Scenario& fleet) {
  return std::ranges::any_of(fleet.servers, [](const auto& group) { return group.pod > 1; });
}

std::string servers_in(const lab::Scenario& fleet, const Outcome& outcome) {
  return fmt::format("{} {}{}", outcome.servers, has_pods(fleet) ? "GPU" : "server",
                     outcome.servers == 1 ? "" : "s");
}

std::string verdict_on(const AtExpiry& at, double wanted, const lab::Scenario& fleet) {
  const std::string share = fmt::format("{:g}%", 100 * wanted);
  const std::string most = percent(at.most_share);
  if (at.fewest.servers == 0 && !(unserved_pins(fleet).empty() && fleet.orders.empty())) {
    return fmt::format("  No pool of these servers gives {}. The most is {}.\n", share, most);
  }
  if (at.fewest.servers == 0) {
    return fmt::format(
        "  No pool gives {}. The most is {}: hardly any plan reaches a robot in time.\n"
        "  More servers cannot help; a faster model, camera, network or disk can.\n",
        share, most);
  }
  if (!at.reachable) {
    return fmt::format("  No pool gives {}. The most is {}, and about {} would give {}.\n", share,
                       most, servers_in(fleet, at.fewest), percent(at.fewest.fresh_share));
  }
  return fmt::format(
      "  {} needs about {}. The most that any pool gives is {}.\n{}", share,
      servers_in(fleet, at.fewest), most,
      at.most_share - wanted < kNearlyMost
          ? "  So near the most, more servers change little, and that number is rough.\n"
          : "");
}

Json json_of(const lab::Scenario& fleet, const Outcome& outcome) {
  if (outcome.servers == 0) return nullptr;
  return {{"servers", outcome.servers},
          {"slots", slots_in(fleet, outcome)},
          {"fresh_share", outcome.fresh_share},
          {"metres", outcome.metres_per_s * to_seconds(fleet.duration)},
          {"metres_per_s", outcome.metres_per_s},
          {"metres_per_server_s", metres_per_server_s(fleet, outcome)}};
}

}  // namespace

std::string to_text(const Answer& answer) {
  const auto& [fleet, latencies, pools, wanted, batching, on_input, base, round_trips, pod] =
      answer.question;
  std::string text =
      fmt::format("Robots: {}. The fresh share is their time with a plan, when wanting to move.\n",
                  fleet.robot_count());
  text += fmt::format("Bases: {}.\n", fmt::join(bases_in(fleet), ", "));
  for (const auto& [group, ms] : round_trips)
    text += fmt::format("The round trip from the relays to {} is {:g} ms.\n", group, ms);
  for (const lab::ServerGroup& group : fleet.servers) {
    if (group.pod == 1) continue;
    text += fmt::format("The GPUs of {} stand in pods of up to {}.\n", group.name, group.pod);
  }
  if (!latencies.empty()) {
    text += fmt::format(
        "Measured latencies: {}. Half are within {:g} ms, and 99% within {:g} ms.\n",
        latencies.size(), audit::quantile(latencies, 0.5), audit::quantile(latencies, 0.99));
  }
  if (const std::vector<double>& curve = batching.curve_ms; curve.size() > 1) {
    text += fmt::format("A call takes {:g} ms for one frame, and {:g} ms for {}.\n", curve.front(),
                        curve.back(), curve.size());
  }
  for (const AtExpiry& at : answer.expiries) {
    text += fmt::format("\nPlans expire after {:g} ms\n", audit::to_ms(at.expiry));
    text += fmt::format("{:>9}   fresh share   fleet km an hour   m per server-second\n",
                        has_pods(fleet) ? "GPUs" : "servers");
    std::vector<Outcome> rows = at.pools;
    if (at.fewest.servers > 0 && std::ranges::count(pools, at.fewest.servers) == 0)
      rows.push_back(at.fewest);
    std::ranges::sort(rows, {}, &Outcome::servers);
    for (const Outcome& row : rows) {
      const double km_an_hour = row.metres_per_s * 3.6;
      text += fmt::format("{:>9}{:>14}{:>19.{}f}{:>22.3f}\n", row.servers, percent(row.fresh_share),
                          km_an_hour, km_an_hour < 10 ? 2 : 0, metres_per_server_s(fleet, row));
    }
    text += verdict_on(at, wanted, fleet);
    if (const std::optional<Outcome>& cells = at.fewest_cells) {
      text += fmt::format(
          "  With enough servers, {} needs about {} radio cell{}, and the scenario has {}.\n",
          percent(cells->fresh_share), cells->servers, cells->servers == 1 ? "" : "s",
          cell_count(fleet));
    }
  }
  for (const std::string& remark : answer.remarks) text += '\n' + remark + '\n';
  return text;
}

std::string to_json(const Answer& answer) {
  const Question& question = answer.question;
  const lab::Scenario& fleet = question.fleet;
  Json expiries = Json::array();
  for (const AtExpiry& at : answer.expiries) {
    Json pools = Json::array();
    for (const Outcome& pool : at.pools) pools.push_back(json_of(fleet, pool));
    const Json fewest = json_of(fleet, at.fewest);
    expiries.push_back({{"expire_after_ms", audit::to_ms(at.expiry)},
                        {"pools", pools},
                        {"most_fresh_share", at.most_share},
                        {"reachable", at.reachable},
                        {"needed", at.reachable ? fewest : nullptr},
                        {"nearly_most", at.reachable ? nullptr : fewest}});
    if (const std::optional<Outcome>& cells = at.fewest_cells) {
      expiries.back()["radio"] = {{"cells", cell_count(fleet)},
                                  {"cells_needed", cells->servers},
                                  {"fresh_share", cells->fresh_share}};
    }
  }
  const Json json{{"robots", fleet.robot_count()},
                  {"bases", bases_in(fleet)},
                  {"duration_s", to_seconds(fleet.duration)},
                  {"measured_latencies", question.latencies_ms.size()},
                  {"curve_ms", question.batching.curve_ms},
                  {"round_trips_ms", question.round_trips_ms},
                  {"wanted_fresh_share", question.fresh_share},
                  {"expiries", expiries},
                  {"remarks", answer.remarks},
                  {"simulations", answer.simulations},
                  {"broken_promises", answer.broken_promises}};
  return json.dump(2) + '\n';
}

}  // namespace leash::capacity
