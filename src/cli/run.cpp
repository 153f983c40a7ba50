#include "lab/run/run.h"

#include <memory>

#include "cli/command.h"
#include "lab/report/conclude.h"
#include "lab/run/demo.h"
#include "lab/run/process/processors.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kShareDone =
    "This machine's share is done. Give the folders of all machines to `leash audit`.\n";

struct Runs {
  std::vector<audit::Report> reports;
  std::vector<std::string> crashes;

  Result<> add_run(const lab::Scenario& scenario, lab::RunOptions options, const ops::Port& page) {
    options.cast = TRY(lab::cast_with_live_page(scenario, page));
    fmt::print(stderr, "Watch it live at http://{}/\n", page.address());
    const lab::RunOutcome outcome = TRY(lab::run_scenario(scenario, options));
    crashes.insert(crashes.end(), outcome.crashes.begin(), outcome.crashes.end());
    if (options.share.machines.size() <= 1) reports.push_back(TRY(report::conclude({options.dir})));
    return {};
  }

  [[nodiscard]] Exit print() const {
    fmt::print("{}", reports.empty() ? kShareDone : report::to_text(reports));
    for (const std::string& crash : crashes) fmt::print("Crashed: {}\n", crash);
    return exit_for(std::ranges::count_if(reports, &audit::Report::broken_promises),
                    crashes.size());
  }
};

constexpr const char* kFreePort = "127.0.0.1:0";
constexpr const char* kListenHelp = "Where to serve the live page; by default a free loopback port";

struct RunFlags {
  std::string listen = kFreePort;
  fs::path scenario;
  lab::RunOptions options;
};

Result<Exit> run(const RunFlags& flags) {
  const ops::Port page = TRY(ops::Port::open(flags.listen));
  const lab::Scenario scenario = TRY(lab::load_scenario(flags.scenario, lab::Runner::kProcesses));
  Runs runs;
  TRY(runs.add_run(scenario, flags.options, page));
  return runs.print();
}

struct DemoFlags {
  std::string listen = kFreePort;
  fs::path dir = "out/demo";
  int robots = 0;
  int seconds = 30;
};

Result<Exit> demo(const DemoFlags& flags) {
  const ops::Port page = TRY(ops::Port::open(flags.listen));
  const double processors = lab::usable_processors();
  const int robots = flags.robots > 0 ? flags.robots : lab::demo_robots(processors);
  if (flags.robots == 0 && robots < lab::kEverydayRobots) {
    fmt::print(stderr, "This machine has {:g} processors, so it runs {} robots in place of {}.\n",
               processors, robots, lab::kEverydayRobots);
  }
  Runs runs;
  std::string pages;
  std::string titles;
  for (const lab::DemoCase& shown : lab::kDemoCases) {
    const lab::Scenario scenario = TRY(lab::demo_scenario(shown, robots, flags.seconds * 1s));
    const std::string title = fmt::format("Run {}: {}\n", runs.reports.size() + 1, shown.shows);
    fmt::print(stderr, "\n{}It has {} robots, {} relays and {} servers, each its own process.\n",
               title, robots, scenario.relays.nodes.size(), scenario.slot_count());
    const fs::path dir = flags.dir / shown.folder;
    TRY(runs.add_run(scenario, {dir}, page));
    pages += fmt::format("  {}\n", (dir / "report.html").string());
    titles += title;
  }
  fmt::print("\n{}\n", titles);
  const Exit exit = runs.print();
  fmt::print("\nWith plots:\n{}", pages);
  return exit;
}

}  // namespace

void add_run(CLI::App& app) {
  auto flags = std::make_shared<RunFlags>();
  CLI::App& command = add_command(
      app, "run", "Run a scenario with each node as its own process, then audit it",
      "leash run scenarios/failover.toml --out out/failover", [flags] { return run(*flags); });
  command.add_option("SCENARIO", flags->scenario, "The scenario file")->required();
  command.add_option("--out", flags->options.dir, "The folder for the records and the report")
      ->required();
  command.add_option("--listen", flags->listen, kListenHelp);
  command.add_option("--disks", flags->options.disks, "Keep the robots' logs here during the run");
  command
      .add_option("--lone-robots", flags->options.lone_robots,
                  "Give only so many robots a process each, and let the rest share a few")
      ->check(CLI::Range(0, 1'000'000));

  lab::MachineShare& share = flags->options.share;
  CLI::Option_group& several = *command.add_option_group("On several machines");
  CLI::Option* machines =
      several.add_option("--machines", share.machines, "HOST:PORT,... the same on each machine")
          ->delimiter(',')
          ->allow_extra_args(false);
  for (CLI::Option* flag :
       {several.add_option("--me", share.me, "This machine's place in that list, from 0"),
        several.add_option("--keyring", share.keyring,
                           "From `leash keys init`, the same on each")}) {
    flag->needs(machines);
    machines->needs(flag);
  }
  several.add_option("--place", share.rules, "Like relays=0 or pickers:25%=2-5; may be repeated")
      ->needs(machines)
      ->allow_extra_args(false);
  CLI::Option* memory =
      several
          .add_option("--memory", share.memory, "A file on a tmpfs that makes --rejoin possible")
          ->needs(machines);
  several.add_flag("--rejoin", share.rejoin, "Go on after this machine's share was killed")
      ->needs(memory);
}

void add_demo(CLI::App& app) {
  auto flags = std::make_shared<DemoFlags>();
  CLI::App& command =
      add_command(app, "demo", "Run a fleet on a fast and a slow model, kill a relay, and compare",
                  "leash demo --robots 100", [flags] { return demo(*flags); });
  command.add_option("--out", flags->dir, "The folder for the three runs")->capture_default_str();
  command.add_option("--listen", flags->listen, kListenHelp);
  command.add_option("--robots", flags->robots, "By default 400, or what this machine carries")
      ->check(CLI::Range(1, 10'000));
  command.add_option("--seconds", flags->seconds, "Measured time of each run")
      ->check(CLI::Range(1, 3'600))
      ->capture_default_str();
}

}  // namespace leash::cli
