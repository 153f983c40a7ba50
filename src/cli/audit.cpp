#include <memory>

#include "cli/commands.h"
#include "lab/report/conclude.h"

namespace leash::cli {

void add_audit(CLI::App& app) {
  const auto dirs = std::make_shared<std::vector<std::filesystem::path>>();
  add_command(app, "audit", "Check the five promises from a run's records alone", "leash audit out",
              [dirs] {
                return report::conclude(*dirs).map([](const audit::Report& report) {
                  fmt::print("{}", report::to_text({report}));
                  return report.broken_promises == 0 ? Exit::kWell : Exit::kBrokenPromise;
                });
              })
      .add_option("DIR", *dirs, "A run's folder, or one for each machine that took part")
      ->required();
}

}  // namespace leash::cli
