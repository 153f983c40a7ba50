#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <thread>

#include "cli/commands.h"
#include "lab/report/conclude.h"
#include "lab/search/search.h"
#include "lab/sim/simulate.h"

namespace leash::cli {
namespace {

constexpr std::uint64_t kMaxSeed = std::uint64_t{1} << 62;
constexpr std::uint64_t kTrialsPerLine = 1000;

struct Flags {
  std::filesystem::path scenario;
  std::filesystem::path out;
  search::Search search{.trials = 0, .jobs = std::max(1U, std::thread::hardware_concurrency())};
  std::optional<std::uint64_t> replay;
  bool shrink = false;
};

Result<Exit> conclude(const std::filesystem::path& dir) {
  return report::conclude({dir}).map([](const audit::Report& report) {
    fmt::print("{}", report::to_text({report}));
    return report.broken_promises == 0 ? Exit::kWell : Exit::kBrokenPromise;
  });
}

// A simulation visits its nodes in no order, and an eighth of its time went on finding their pages.
// This grows the main thread's heap by one large step, of which only what is touched costs memory.
void prefer_huge_pages() {
  constexpr int kStepBytes = 256 << 20;
  constexpr int kLargestFromHeap = 32 << 20;
  char* const start = static_cast<char*>(sbrk(0));
  mallopt(M_TOP_PAD, kStepBytes);
  mallopt(M_MMAP_THRESHOLD, kLargestFromHeap);
  void* volatile forces_the_step = std::malloc(kLargestFromHeap / 2);
  std::free(forces_the_step);
  madvise(start, static_cast<char*>(sbrk(0)) - start, MADV_HUGEPAGE);
}

Result<Exit> simulate(const Flags& flags) {
  prefer_huge_pages();
  return lab::load_scenario(flags.scenario)
      .and_then([&](const lab::Scenario& scenario) {
        return sim::simulate(scenario, flags.out, flags.search.jobs);
      })
      .and_then([&] { return conclude(flags.out); });
}

Result<Exit> run_search(const search::Search& search) {
  std::uint64_t trials = 0;
  std::uint64_t failures = 0;
  search::Verdict total;
  const auto on_verdict = [&](std::uint64_t seed, const search::Verdict& verdict) {
    total.robot_hours += verdict.robot_hours;
    total.metres += verdict.metres;
    if (!verdict.failure.empty()) {
      ++failures;
      fmt::print("seed {0}: {1}\n  leash sim --replay {0} --out DIR\n", seed, verdict.failure);
    }
    ++trials;
    if (trials % kTrialsPerLine == 0 || trials == search.trials) {
      fmt::print("{} trials, {:.1f} robot-hours, {:.1f} km driven, {} failed\n", trials,
                 total.robot_hours, total.metres / 1000, failures);
    }
    std::fflush(stdout);
  };
  return search::run(search, on_verdict).map([&] {
    return failures == 0 ? Exit::kWell : Exit::kBrokenPromise;
  });
}

Result<Exit> replay(std::uint64_t seed, const Flags& flags) {
  Result<search::Trial> trial = search::draw_trial(seed);
  if (flags.shrink) trial = search::shrink(*trial);
  if (!trial) return tl::unexpected(trial.error());
  const std::string failure = search::judge(*trial, flags.out).failure;
  const Result<Exit> exit = conclude(flags.out);
  fmt::print("seed {}: {}\n", seed, failure.empty() ? "passed" : failure);
  return exit && !failure.empty() ? Exit::kBrokenPromise : exit;
}

Result<Exit> run(const Flags& flags) {
  if (flags.search.trials > 0) return run_search(flags.search);
  if (flags.replay) return replay(*flags.replay, flags);
  if (!flags.scenario.empty()) return simulate(flags);
  return fail("name a scenario file, or give --search or --replay; see leash sim --help");
}

}  // namespace

void add_sim(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = add_command(
      app, "sim", "Run a scenario in seeded virtual time, or search for one that fails",
      "leash sim scenarios/failover.toml --out /tmp/failover\n  leash sim --search 1000",
      [flags] { return run(*flags); });
  auto* out = command.add_option("--out", flags->out, "The folder for the records and the report");
  auto* scenario = command.add_option("scenario", flags->scenario, "A scenario file")->needs(out);
  auto* search =
      command
          .add_option("--search", flags->search.trials, "Try this many random fleets and faults")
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
  command
      .add_flag("--shrink", flags->shrink,
                "First leave out the faults that the failure can do without")
      ->needs(replay);
}

}  // namespace leash::cli
