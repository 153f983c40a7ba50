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
  const std::vector<std::filesystem::path> folders = logs_among(open_out(flags.folders));
  const log::Window window = TRY(read_window(folders, flags.from, flags.to));
  std::ofstream table;
  if (!flags.csv.empty()) table = TRY(create_output(flags.csv));
  replay::Replay replay(model, table.is_open() ? &table : nullptr);
  for (const std::filesystem::path& folder : folders) {
    const std::unique_ptr<io::Disk> disk = TRY(open_log(folder));
    TRY(replay.add_robot(*disk, window));
  }
  if (table.is_open()) TRY(flush(table, flags.csv));
  fmt::print("{}", TRY(replay.summary()));
  return Exit::kWell;
}

}  // namespace leash::cli
