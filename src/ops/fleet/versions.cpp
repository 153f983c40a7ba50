#include "ops/fleet/versions.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

namespace leash::ops {
namespace {

using relay::ShadowView;
using wire::VersionWork;
using Sites = std::vector<const States*>;

// Chance alone gives a fifth of this many about once in 400 times.
constexpr double kEnoughTasks = 10;
constexpr double kLagsUnder = 0.2;

struct Work {
  std::array<double, VersionWork::Count_ARRAYSIZE> counts{};
  double robots = 0;  // That it last drove.

  [[nodiscard]] double done() const { return counts[VersionWork::TASKS_DONE]; }
  [[nodiscard]] double seconds() const { return counts[VersionWork::TICKS] / kTicksPerSecond; }
  // A version is not to blame for the time in which it had too few servers, or none.
  [[nodiscard]] double planned_s() const {
    return counts[VersionWork::PLANNED_TICKS] / kTicksPerSecond;
  }
};

auto relays_of(const Sites& sites) {
  std::vector<std::reference_wrapper<const RelayState>> all;
  for (const States* site : sites)
    all.insert(all.end(), site->relays().begin(), site->relays().end());
  return all;
}

template <std::size_t kCount>
void add_counts(const auto& from, std::array<double, kCount>& sums, double times = 1) {
  for (int i = 0; i < std::min<int>(from.size(), kCount); ++i)
    sums[i] += times * static_cast<double>(from[i]);
}

std::map<std::string, Work> work_in(const Sites& sites, bool since_order) {
  std::map<std::string, Work> all;
  for (const RelayState& relay : relays_of(sites)) {
    for (const VersionTotals& totals : relay.versions()) {
      Work& work = all[as_text(totals.version())];
      add_counts(totals.counts(), work.counts);
      if (since_order) add_counts(totals.before_order(), work.counts, -1);
      work.robots += totals.robots();
    }
  }
  return all;
}

// Null if there is nothing to divide by.
Json ratio(double part, double whole) {
  return whole > 0 ? Json(std::round(1e3 * part / whole) / 1e3) : Json();
}

Json versions_json(const Sites& sites) {
  Json list = Json::array();
  for (const auto& [version, work] : work_in(sites, true)) {
    const auto& counts = work.counts;
    list.push_back({{"version", version},
                    {"robots", std::llround(work.robots)},
                    {"robot_s", work.seconds()},
                    {"metres", ratio(counts[VersionWork::DRIVEN_UM], 1e6)},
                    {"tasks_done", std::llround(work.done())},
                    {"tasks_per_robot_hour", ratio(3600 * work.done(), work.seconds())},
                    {"mean_task_s", ratio(counts[VersionWork::TIMED_TICKS] / kTicksPerSecond,
                                          counts[VersionWork::TIMED_TASKS])},
                    {"halts", std::llround(counts[VersionWork::HALTS])},
                    {"local_stops", std::llround(counts[VersionWork::LOCAL_STOPS])}});
  }
  return list;
}

std::string span_in_words(const Sites& sites) {
  std::set<std::string> starts;
  for (const RelayState& relay : relays_of(sites)) {
    if (relay.versions().empty()) continue;
    starts.insert(relay.rollout().empty() ? "its start" : "order " + as_text(relay.rollout()));
  }
  if (starts.size() > 3) return "each relay counts from its last order for a model";
  return fmt::format("each relay counts from {}", fmt::join(starts, ", or "));
}

Json shadows_json(const Sites& sites) {
  std::map<std::pair<std::string, std::string>, ShadowView> all;
  for (const RelayState& relay : relays_of(sites)) {
    for (const ShadowTotals& totals : relay.shadows()) {
      add_counts(totals.counts(), all[{totals.version(), totals.live_version()}].counts);
    }
  }
  Json list = Json::array();
  for (const auto& [versions, sums] : all) {
    const auto& counts = sums.counts;
    const double calls = counts[ShadowView::kCalls], compared = counts[ShadowView::kCompared];
    list.push_back(
        {{"version", as_text(versions.first)},
         {"live_version", as_text(versions.second)},
         {"calls", std::llround(calls)},
         {"late_share", ratio(counts[ShadowView::kLate], calls)},
         {"unusable_share", ratio(counts[ShadowView::kUnusable], calls)},
         {"compared", std::llround(compared)},
         {"speeds_apart_m_s", ratio(counts[ShadowView::kSpeedsApart], compared)},
         {"turns_apart_rad_s", ratio(counts[ShadowView::kTurnsApart], compared)},
         {"opposed_share", ratio(counts[ShadowView::kOpposed], counts[ShadowView::kTurns])}});
  }
  return list;
}

Json shadow_servers_json(const Sites& sites) {
  std::map<std::string_view, const ShadowServer*> by_name;
  for (const RelayState& relay : relays_of(sites)) {
    for (const ShadowServer& server : relay.shadow_servers()) by_name[server.name()] = &server;
  }
  Json list = Json::array();
  for (const auto& [name, server] : by_name) {
    list.push_back({{"name", as_text(name)},
                    {"version", as_text(server->version())},
                    {"ready", server->ready()}});
  }
  return list;
}

}  // namespace

std::vector<Finding> judge_versions(const States& states) {
  // After a whole rollout, only earlier work can show what the last version would have done.
  const std::map<std::string, Work> all = work_in({&states}, false);
  const auto rate = [](const auto& entry) {
    const Work& work = entry.second;
    return work.done() >= kEnoughTasks ? work.done() / std::max(work.planned_s(), 1.0) : 0;
  };
  const auto best = std::ranges::max_element(all, {}, rate);
  std::vector<Finding> findings;
  for (const auto& [version, work] : all) {
    const double expected = rate(*best) * work.planned_s();
    const double due = expected - work.robots;  // Each robot's latest task may be about to end.
    if (work.robots == 0 || due < kEnoughTasks || work.done() > kLagsUnder * due) continue;
    findings.push_back(
        {Level::kWarning, "version_lags",
         fmt::format("Robots have finished {} under the model version {:?}, in a "
                     "driving time in which they finish {:.0f} under {:?}.",
                     counted(std::llround(work.done()), "task"), version, expected, best->first)});
  }
  return findings;
}

void add_versions(const Sites& sites, Json& status) {
  status["versions"] = versions_json(sites);
  status["versions_span"] = span_in_words(sites);
  status["shadows"] = shadows_json(sites);
  status["shadow_servers"] = shadow_servers_json(sites);
}

}  // namespace leash::ops
