// The end of every run.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/audit/report.h"

namespace leash::report {

// Audits the sealed folders of one run (records::seal_folder), one for each machine, and writes
// report.json and report.html into the first. An Error means that the records cannot be judged.
Result<audit::Report> conclude(const std::vector<std::filesystem::path>& dirs);

// For a terminal: one run, or several side by side.
std::string to_text(const std::vector<audit::Report>& reports);
// report.json. See docs/audit.md.
std::string to_json(const audit::Report& report);

}  // namespace leash::report
