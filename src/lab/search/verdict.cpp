#include "lab/search/verdict.h"

#include "base/time.h"
#include "lab/audit/audit.h"
#include "lab/sim/simulate.h"

namespace leash::search {

Result<audit::Report> Verdict::run(const std::string& text, const std::filesystem::path& dir) {
  Result<audit::Report> report =
      lab::parse_scenario(text)
          .and_then([&](const lab::Scenario& scenario) { return sim::simulate(scenario, dir); })
          .and_then([&] { return audit::audit_run({dir}); });
  if (!report) return report;
  const double hours = to_seconds(report->warmup + report->duration) / 3600;
  robot_hours += static_cast<double>(report->robots) * hours;
  metres += report->metres;
  if (report->broken_promises > 0) failure = "broken promise: " + report->findings.at(0);
  return report;
}

}  // namespace leash::search
