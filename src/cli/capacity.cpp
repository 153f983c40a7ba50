#include "lab/capacity/capacity.h"

#include <unistd.h>

#include <cstdio>
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "lab/capacity/latencies.h"

namespace leash::cli {
namespace {

struct Flags {
  std::filesystem::path scenario;
  capacity::LatencyFile latencies;
  std::vector<std::string> curve;
  capacity::Question question;
  std::filesystem::path save;
  bool json = false;
  int jobs = std::max(1, static_cast<int>(std::thread::hardware_concurrency()));
};

Result<capacity::Question> read_question(const Flags& flags) {
  capacity::Question question = flags.question;
  // Written so that NaN fails too.
  if (!(question.fresh_share >= 0.01 && question.fresh_share <= 1)) {
    return fail("--fresh-share must be from 0.01 to 1; write 0.95 for 95%");
  }
  auto fleet =
      flags.scenario.empty() ? lab::parse_scenario("") : lab::load_scenario(flags.scenario);
  if (!fleet) return tl::unexpected(fleet.error());
  question.fleet = std::move(*fleet);
  capacity::Batching& batching = question.batching;
  if (!flags.latencies.path.empty()) {
    auto measured = capacity::read_latencies(flags.latencies);
    if (!measured) return tl::unexpected(measured.error());
    question.latencies_ms = std::move(measured->latencies_ms);
    // A file of single calls says nothing of batches.
    if (measured->curve_ms.size() > 1 || question.latencies_ms.empty()) {
      batching.curve_ms = std::move(measured->curve_ms);
    }
  }
  if (!batching.curve_ms.empty() && (batching.batch_cost || !flags.curve.empty())) {
    return fail("{} gives the time of each batch size; leave out --curve and --batch-cost",
                flags.latencies.path.string());
  }
  if (flags.curve.empty()) return question;
  return capacity::parse_call_times(flags.curve)
      .and_then(capacity::curve_through)
      .map([&](std::vector<double> curve) {
        batching.curve_ms = std::move(curve);
        return std::move(question);
      });
}

Result<Exit> run(const Flags& flags) {
  const Result<capacity::Answer> answer =
      read_question(flags).and_then([&](capacity::Question question) {
        if (::isatty(STDERR_FILENO) != 0)
          fmt::print(stderr, "Simulating the fleet on several pools...\n");
        return capacity::answer(std::move(question), flags.jobs);
      });
  if (!answer) return tl::unexpected(answer.error());
  fmt::print("{}", flags.json ? capacity::to_json(*answer) : capacity::to_text(*answer));
  const Result<> saved =
      flags.save.empty() ? Result<>() : capacity::save_scenarios(*answer, flags.save);
  return saved.map(
      [&] { return answer->broken_promises == 0 ? Exit::kWell : Exit::kBrokenPromise; });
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
                  "Pool sizes to try; by default, the scenario's")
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
  command.add_option("--save", flags->save,
                     "A folder for a scenario of each pool, to check by leash run");
  command.add_flag("--json", flags->json, "Print JSON");
  command.add_option("--jobs", flags->jobs, "The most simulations at once; by default, one a core")
      ->check(CLI::Range(1, 512));
}

}  // namespace leash::cli
