#include <algorithm>
#include <memory>

#include "cli/command.h"
#include "lab/audit/audit.h"
#include "lab/records/folder.h"
#include "lab/report/conclude.h"

namespace leash::cli {
namespace {

struct Options {
  std::vector<std::filesystem::path> dirs;
  std::filesystem::path csv;
  bool json = false;
};

Result<Exit> audit(const Options& options) {
  const bool of_run = std::ranges::any_of(options.dirs, [](const std::filesystem::path& dir) {
    return std::filesystem::exists(records::records_folder(dir));
  });
  const audit::Report report =
      TRY(of_run ? report::conclude(options.dirs) : audit::audit_logs(options.dirs));
  fmt::print("{}", options.json ? report::to_json(report) : report::to_text({report}));
  return exit_for(report.broken_promises, report.crashes.size());
}

}  // namespace

void add_audit(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& check = add_command(
      app, "audit", "Check the five promises from a run's records, or robots' logs",
      "leash audit out\n  leash audit /var/lib/leash-robot", [options] { return audit(*options); });
  check
      .add_option("DIR", options->dirs,
                  "A run's folder, one for each machine; or folders that hold robots' logs")
      ->required();
  check.add_flag("--json", options->json, "Print the report as JSON");

  CLI::App& tables = add_command(
      app, "export", "Write a run's records as tables", "leash export out --csv tables", [options] {
        return audit::export_csv(options->dirs, options->csv).map([] { return Exit::kWell; });
      });
  tables.add_option("DIR", options->dirs, "A run's folder, one for each machine")->required();
  tables.add_option("--csv", options->csv, "The folder for the tables")->required();
}

}  // namespace leash::cli
