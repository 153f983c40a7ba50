#include "cli/replay.h"

#include <fstream>

#include "cli/log_folders.h"
#include "replay/replay.h"

namespace leash::cli {

void ReplayFlags::add_to(CLI::App& server) {
  CLI::Option* replay =
      server
          .add_option("--replay", folders,
                      "Put the frames that these logs kept to the model, compare its plans with "
                      "the logged ones, and exit")
          ->excludes("--check");
  server.add_option("--from", from, "Replay no frame from before this time")->needs(replay);
  server.add_option("--to", to, "Replay no frame from after this time")->needs(replay);
  server.add_option("--csv", csv, "Write a row for each replayed frame to this file")
      ->needs(replay);
}

Result<Exit> run_replay(const models::Config& model, const ReplayFlags& flags) {
  Outcome outcome;
  const Selection selection = TRY(select_logs(flags.folders, flags.from, flags.to, outcome));
  std::ofstream table;
  if (!flags.csv.empty()) table = TRY(create_output(flags.csv));
  replay::Replay replay(model, table.is_open() ? &table : nullptr);
  std::string skipped;
  for (const log::OpenLog& robot : selection.robots) {
    Result<> model_answers;
    const Result<log::Findings> findings = log::for_each_frame(
        *robot.disk, selection.window,
        [&](const log::KeptFrame& frame) { return model_answers = replay.take(frame); });
    TRY(std::move(model_answers));
    if (findings) {
      outcome.add(*findings);
      for (const std::string& damage : findings->damage) skipped += "skipped  " + damage + '\n';
      for (const std::string& what : findings->unknown) skipped += "skipped  " + what + '\n';
    } else {
      outcome.add(findings.error());
    }
  }
  if (table.is_open()) TRY(flush(table, flags.csv));
  const Result<std::string> summary = replay.summary();
  fmt::print("{}{}", summary.value_or(""), skipped);
  return summary.map([&](const auto&) { return outcome.exit(); });
}

}  // namespace leash::cli
