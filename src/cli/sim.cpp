#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "host/huge_pages.h"
#include "lab/report/conclude.h"
#include "lab/report/twins.h"
#include "lab/run/process/processors.h"
#include "lab/search/search.h"
#include "lab/sim/simulate.h"

namespace leash::cli {
namespace {

constexpr std::uint64_t kMaxSeed = std::uint64_t{1} << 62;
constexpr std::uint64_t kTrialsPerLine = 1000;

// Indexed by report::Twins.
constexpr auto kTwinsNames = std::to_array<std::string_view>({"auto", "all", "none"});

struct SimFlags {
  std::filesystem::path scenario;
  std::filesystem::path out;
  search::Search search{.seeds = 0,
                        .jobs = static_cast<unsigned>(lab::allowed_processors().size())};
  std::optional<std::uint64_t> replay;
  bool shrink = false;
  std::string twins = "auto";
};

Result<Exit> conclude(const std::filesystem::path& dir) {
  const audit::Report report = TRY(report::conclude({dir}));
  fmt::print("{}", report::to_text({report}));
  return exit_for(report.broken_promises, report.crashes.size());
}

Result<Exit> simulate(const SimFlags& flags) {
  host::prefer_huge_pages();
  const lab::Scenario scenario = TRY(lab::load_scenario(flags.scenario));
  TRY(sim::simulate(scenario, flags.out, flags.search.jobs));
  const auto twins =
      static_cast<report::Twins>(std::ranges::find(kTwinsNames, flags.twins) - kTwinsNames.begin());
  TRY(report::simulate_twins(scenario, flags.out, twins, flags.search.jobs));
  return conclude(flags.out);
}

Result<Exit> run_search(const search::Search& search) {
  std::uint64_t trials = 0;
  std::uint64_t failures = 0;
  search::Verdict total;
  const auto sum_up = [&] {
    fmt::print("{} trials, {:.1f} robot-hours, {:.1f} km driven, {} failed\n", trials,
               total.robot_hours, total.metres / 1000, failures);
  };
  const auto on_verdict = [&](search::Case drawn, const search::Verdict& verdict) {
    if (trials > 0 && trials % kTrialsPerLine == 0) sum_up();
    ++trials;
    total.robot_hours += verdict.robot_hours;
    total.metres += verdict.metres;
    if (!verdict.failure.empty()) {
      ++failures;
      fmt::print("seed {0}: {1}\n  leash sim --replay {0} --property {2} --out DIR\n", drawn.seed,
                 verdict.failure, name_of(drawn.property));
    }
    std::fflush(stdout);
  };
  TRY(search::run(search, on_verdict));
  sum_up();
  return exit_for(failures);
}

Result<Exit> replay(std::uint64_t seed, const SimFlags& flags) {
  const std::vector<search::Property>& properties = flags.search.properties;
  if (properties.size() > 1) return fail("--replay runs one trial; give one --property");
  const search::Case drawn{properties.empty() ? search::Property::kRecovery : properties[0], seed};
  if (flags.shrink && compares(drawn.property)) {
    return fail(
        "--shrink leaves out faults, so it goes only with --property recovery, orders, pods or "
        "radios-and-places");
  }
  const search::Verdict verdict =
      flags.shrink
          ? search::judge(TRY(search::shrink(search::draw_trial(seed, drawn.property))), flags.out)
          : search::judge(drawn, flags.out);
  const Result<Exit> exit = conclude(flags.out);
  fmt::print("seed {}: {}\n", seed, verdict.failure.empty() ? "passed" : verdict.failure);
  return exit && !verdict.failure.empty() ? Exit::kBrokenPromise : exit;
}

void add_property_option(CLI::App& command, std::vector<search::Property>& properties) {
  const std::vector<std::string> names(search::kPropertyNames.begin(),
                                       search::kPropertyNames.end());
  command
      .add_option_function<std::vector<std::string>>(
          "--property",
          [&properties, names](const std::vector<std::string>& given) {
            for (const std::string& name : given) {
              properties.push_back(
                  static_cast<search::Property>(std::ranges::find(names, name) - names.begin()));
            }
          },
          "Try each seed for just these, parted by commas")
      ->delimiter(',')
      ->check(CLI::IsMember(names))
      ->excludes("scenario");
}

Result<Exit> run(const SimFlags& flags) {
  if (flags.search.seeds > 0) return run_search(flags.search);
  if (flags.replay) return replay(*flags.replay, flags);
  if (!flags.scenario.empty()) return simulate(flags);
  return fail("name a scenario file, or give --search or --replay; see leash sim --help");
}

}  // namespace

void add_sim(CLI::App& app) {
  const auto flags = std::make_shared<SimFlags>();
  CLI::App& command = add_command(
      app, "sim", "Run a scenario in seeded virtual time, or search for one that fails",
      "leash sim scenarios/failover.toml --out /tmp/failover\n  leash sim --search 1000",
      [flags] { return run(*flags); });
  auto* out = command.add_option("--out", flags->out, "The folder for the records and the report");
  auto* scenario = command.add_option("scenario", flags->scenario, "A scenario file")->needs(out);
  command
      .add_option("--twins", flags->twins,
                  "Find what faults cost, by a run without each; auto: if that is quick")
      ->check(CLI::IsMember(std::vector<std::string>(kTwinsNames.begin(), kTwinsNames.end())))
      ->capture_default_str()
      ->needs(scenario);
  auto* search =
      command
          .add_option("--search", flags->search.seeds, "Try the random fleets of this many seeds")
          ->check(CLI::Range(std::uint64_t{1}, kMaxSeed))
          ->excludes(scenario, out);
  command.add_option("--seed", flags->search.first_seed, "The search's first seed")
      ->check(CLI::Range(kMaxSeed))
      ->capture_default_str()
      ->needs(search);
  command.add_option("--jobs", flags->search.jobs, "The most cores to use; by default, all")
      ->check(CLI::Range(1, 512));
  auto* replay =
      command.add_option("--replay", flags->replay, "Run the search's trial of this seed")
          ->check(CLI::Range(kMaxSeed))
          ->needs(out)
          ->excludes(scenario, search);
  add_property_option(command, flags->search.properties);
  command
      .add_flag("--shrink", flags->shrink,
                "First leave out the faults that the failure can do without")
      ->needs(replay);
}

}  // namespace leash::cli
