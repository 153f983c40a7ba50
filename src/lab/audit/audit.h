// Checks the five promises from a run's records alone. It shares no logic with the nodes.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "lab/audit/report.h"

namespace leash::audit {

// Takes the sealed folders of one run, one for each machine, and writes nothing. An Error means
// that the records are damaged or missing, and cannot be judged.
Result<Report> audit_run(const std::vector<std::filesystem::path>& dirs);

// Takes deployed robots' logs, found anywhere under `dirs`. The report says what they cannot show.
Result<Report> audit_logs(const std::vector<std::filesystem::path>& dirs);

// Writes one run's records as the tables of docs/audit.md, and makes `out` if it is missing.
Result<> export_csv(const std::vector<std::filesystem::path>& dirs,
                    const std::filesystem::path& out);

}  // namespace leash::audit
