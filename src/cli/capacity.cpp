#include "lab/capacity/capacity.h"

#include <unistd.h>

#include "cli/command.h"
#include "lab/capacity/latencies/latencies.h"
#include "lab/run/process/processors.h"

namespace leash::cli {
namespace {

struct Flags {
  std::filesystem::path scenario;
  capacity::LatencyFile latencies;
  std::vector<std::string> curve;
  std::vector<std::string> round_trips;
  capacity::Question question;
  std::filesystem::path save;
  bool json = false;
  int jobs = static_cast<int>(lab::allowed_processors().size());
};

Result<capacity::Question> read_question(const Flags& flags) {
  capacity::Question question = flags.question;
  // Written so that NaN fails too.
  if (!(question.fresh_share >= 0.01 && question.fresh_share <= 1)) {
    return fail("--fresh-share must be from 0.01 to 1; write 0.95 for 95%");
  }
  question.fleet =
      TRY(flags.scenario.empty() ? lab::parse_scenario("") : lab::load_scenario(flags.scenario));
  question.round_trips_ms = TRY(capacity::parse_round_trips(flags.round_trips));
  capacity::Batching& batching = question.batching;
  if (!flags.latencies.path.empty()) {
    auto measured = TRY(capacity::read_latencies(flags.latencies));
    question.latencies_ms = std::move(measured.latencies_ms);
    question.remarks = std::move(measured.remarks);
    // A file of single calls says nothing of batches.
    if (measured.curve_ms.size() > 1 || question.latencies_ms.empty()) {
      batching.curve_ms = std::move(measured.curve_ms);
    }
  }
  if (!batching.curve_ms.empty() && (batching.batch_cost || !flags.curve.empty())) {
    return fail("{} gives the time of each batch size; leave out --curve and --batch-cost",
                flags.latencies.path.string());
  }
  if (flags.curve.empty()) return question;
  batching.curve_ms =
      TRY(capacity::parse_call_times(flags.curve).and_then(capacity::curve_through));
  return question;
}

Result<Exit> run(const Flags& flags) {
  capacity::Question question = TRY(read_question(flags));
  if (::isatty(STDERR_FILENO)) fmt::print(stderr, "Simulating the fleet on several pools...\n");
  const capacity::Answer answer = TRY(capacity::answer(std::move(question), flags.jobs));
  fmt::print("{}", flags.json ? capacity::to_json(answer) : capacity::to_text(answer));
  if (!flags.save.empty()) TRY(capacity::save_scenarios(answer, flags.save));
  return exit_for(answer.broken_promises);
}

}  // namespace

void add_capacity(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = add_command(
      app, "capacity", "Tell how far a pool drives a fleet, and how many servers the fleet needs",
      "leash capacity scenarios/real-board.toml --servers 150,200 --fresh-share 0.95\n"
      "  leash capacity --latencies calls.csv --column latency --unit ms --json",
      [flags] { return run(*flags); });
  command.add_option("scenario", flags->scenario,
                     "The fleet, its servers and its limits; by default, the everyday fleet");
  command
      .add_option("--servers", flags->question.pools,
                  "Numbers of GPUs to try; by default, the scenario's")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(1, 1'000'000));
  command
      .add_option("--fresh-share", flags->question.fresh_share,
                  "The wanted share of the time with a plan, when wanting to move")
      ->capture_default_str();
  auto* latencies = command.add_option(
      "--latencies", flags->latencies.path,
      "The model's measured times, one a line or as CSV, in place of the scenario's");
  command
      .add_option("--column", flags->latencies.column,
                  "Their column: a heading, or a number from 1")
      ->needs(latencies);
  command.add_option("--unit", flags->latencies.unit, "Their unit, unless the file states it")
      ->check(CLI::IsMember({"ms", "s", "us", "ns"}))
      ->needs(latencies);
  command.add_option("--pod", flags->question.pod, "The most GPUs behind one server")
      ->check(CLI::Range(1, lab::kMaxPod));
  command.add_option("--batch", flags->question.batching.batch, "The most frames in one call")
      ->check(CLI::Range(1, lab::kMaxBatch));
  auto* cost =
      command
          .add_option("--batch-cost", flags->question.batching.batch_cost,
                      "What each further frame adds to a call, as a share of one frame's time")
          ->check(CLI::Range(0.0, 10.0));
  command
      .add_option("--curve", flags->curve,
                  "Measured median times of calls, as FRAMES=MILLISECONDS, like 1=72,4=92,8=137")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes(cost);
  command
      .add_option("--base", flags->question.base,
                  "Every robot's kind of base, in place of the scenario's")
      ->check(CLI::IsMember(
          std::vector<std::string>(lab::BaseSpec::kNames.begin(), lab::BaseSpec::kNames.end())));
  command
      .add_option("--round-trip", flags->round_trips,
                  "Milliseconds from relays to servers and back, like 30, or zone=10,cloud=30")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--save", flags->save,
                     "A folder for a scenario of each pool, to check by leash run");
  command.add_flag("--json", flags->json, "Print JSON");
  command.add_option("--jobs", flags->jobs, "The most simulations at once; by default, one a core")
      ->check(CLI::Range(1, 512));
}

}  // namespace leash::cli
