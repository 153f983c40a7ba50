#include "lab/report/twins.h"

#include <fmt/ostream.h>
#include <toml++/toml.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/time.h"
#include "base/try.h"
#include "lab/audit/audit.h"
#include "lab/audit/figures/spells.h"
#include "lab/records/folder.h"
#include "lab/sim/simulate.h"

namespace leash::report {
namespace {

namespace fs = std::filesystem;

// For Twins::kAuto. That is about two minutes of one core, or two twins of the default fleet.
constexpr double kMostRobotSeconds = 120'000;
constexpr std::size_t kMostTwins = 16;

// The strikes that a twin leaves out, from the first up to but not including the second.
using Without = std::pair<std::size_t, std::size_t>;

fs::path twins_file(const fs::path& dir) { return records::records_folder(dir) / "twins.json"; }

std::string name_of(Without without) {
  return fmt::format("{}-{}", without.first, without.second - 1);
}

// A fault of which some repeats go is written out, each of the others by itself.
std::string text_of(const lab::Scenario& scenario, const std::vector<audit::Strike>& strikes,
                    Without without) {
  std::map<std::size_t, std::vector<Duration>> kept;  // By the fault's place in the file.
  for (std::size_t i = without.first; i < without.second; ++i) kept[strikes[i].fault->place];
  for (std::size_t i = 0; i < strikes.size(); ++i) {
    const auto times = kept.find(strikes[i].fault->place);
    if (times == kept.end() || (without.first <= i && i < without.second)) continue;
    times->second.push_back(strikes[i].span.from);
  }
  toml::table file = toml::parse(scenario.text);
  toml::array faults;
  const auto add = [&, place = std::size_t{0}](const toml::node& node) mutable {
    toml::table fault = *node.as_table();
    const auto times = kept.find(place++);
    if (times == kept.end()) return faults.push_back(fault);
    fault.erase("every_s");
    for (const Duration at : times->second) {
      fault.insert_or_assign("at_s", to_seconds(at));
      faults.push_back(fault);
    }
  };
  const toml::node& given = file.at("faults");
  if (given.is_array()) {
    std::ranges::for_each(*given.as_array(), add);
  } else {
    std::ranges::for_each(toml::array{*given.as_table()}, add);
  }
  file.insert_or_assign("faults", std::move(faults));
  return fmt::format("{}\n", fmt::streamed(file));
}

// Its records stay only if it broke a promise.
Result<double> metres_of(std::string text, const fs::path& dir, std::size_t threads) {
  const lab::Scenario twin = TRY(lab::parse_scenario(std::move(text)));
  TRY(sim::simulate(twin, dir, threads));
  const audit::Report report = TRY(audit::audit_run({dir}));
  if (report.broken_promises > 0) {
    fmt::print(stderr, "A twin of this run broke a promise: see leash audit {}\n", dir.string());
  } else {
    std::error_code ignored;
    fs::remove_all(dir, ignored);
  }
  return report.metres;
}

}  // namespace

Result<> simulate_twins(const lab::Scenario& scenario, const fs::path& dir, Twins which,
                        std::size_t threads) {
  const std::vector<audit::Strike> strikes = audit::strikes_in(scenario);
  std::set<Without> spells;
  for (const audit::SpellMark& spell : audit::spells_of(strikes, scenario.end())) {
    spells.emplace(spell.first, spell.end);
  }
  std::set<Without> all = spells;
  for (std::size_t i = 0; i < strikes.size(); ++i) all.emplace(i, i + 1);
  const double robot_s = scenario.robot_count() * to_seconds(scenario.end());
  const auto affordable =
      static_cast<std::size_t>(std::min(kMostRobotSeconds / robot_s, 1.0 * kMostTwins));
  const std::set<Without>& chosen = which == Twins::kAll || all.size() <= affordable ? all : spells;
  if (which == Twins::kNone || chosen.empty() ||
      (which == Twins::kAuto && chosen.size() > affordable)) {
    return {};
  }

  const std::vector<Without> twins(chosen.begin(), chosen.end());
  std::vector<Result<double>> metres(twins.size());
  // Large ones run one at a time, so that they need no more memory and disk than the run did.
  const std::size_t at_once = std::clamp<std::size_t>(affordable, 1, threads);
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t i = next++; i < twins.size(); i = next++) {
      metres[i] = metres_of(text_of(scenario, strikes, twins[i]),
                            records::records_folder(dir) / ("without-" + name_of(twins[i])),
                            threads / at_once);
    }
  };
  {
    std::vector<std::jthread> workers(at_once);
    for (std::jthread& worker : workers) worker = std::jthread(work);
  }
  nlohmann::json json{{"run", records::checksum_of(dir).value_or(0)}};
  for (std::size_t i = 0; i < twins.size(); ++i) json[name_of(twins[i])] = TRY(metres[i]);
  return records::write_text(twins_file(dir), json.dump(2) + '\n');
}

Result<> read_twins(const fs::path& dir, audit::Report& report) {
  std::ifstream file(twins_file(dir));
  if (!file) return {};
  const auto json = nlohmann::json::parse(file, nullptr, false);
  if (!json.is_object() || !std::ranges::all_of(json, &nlohmann::json::is_number)) {
    return fail("{} is damaged: copy the folder again, or delete that file",
                twins_file(dir).string());
  }
  // An earlier release's twins name no run.
  if (const auto run = records::checksum_of(dir); run && json.value("run", *run) != *run) {
    return fail("{} is of another run: copy the folder again, or delete that file",
                twins_file(dir).string());
  }
  const auto lost = [&](Without without) -> std::optional<double> {
    const auto metres = json.find(name_of(without));
    if (metres == json.end()) return std::nullopt;
    return metres->get<double>() - report.metres;
  };
  for (std::size_t i = 0; i < report.faults.size(); ++i)
    report.faults[i].metres_lost = lost({i, i + 1});
  for (audit::SpellMark& spell : report.spells) spell.metres_lost = lost({spell.first, spell.end});
  return {};
}

}  // namespace leash::report
