// What one trial showed.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "lab/audit/report.h"

namespace leash::search {

struct Verdict {
  std::string failure;  // Empty if all is well. Up to its first colon, it names the kind.
  double robot_hours = 0;
  double metres = 0;

  // Simulates and audits a scenario file in `dir`, and counts it. Notes a broken promise.
  Result<audit::Report> run(const std::string& text, const std::filesystem::path& dir);
};

}  // namespace leash::search
