#include "lab/search/verdict.h"

#include "base/time.h"
#include "base/try.h"
#include "lab/audit/audit.h"
#include "lab/sim/simulate.h"

namespace leash::search {

Result<audit::Report> Verdict::run(const std::string& text, const std::filesystem::path& dir) {
  const lab::Scenario scenario = TRY(lab::parse_scenario(text));
  TRY(sim::simulate(scenario, dir));
  audit::Report report = TRY(audit::audit_run({dir}));
  const double hours = to_seconds(report.warmup + report.duration) / 3600;
  robot_hours += static_cast<double>(report.robots) * hours;
  metres += report.metres;
  if (report.broken_promises > 0) failure = "broken promise: " + report.findings.at(0);
  return report;
}

}  // namespace leash::search
