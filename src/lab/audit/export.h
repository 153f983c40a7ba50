// A run's records as tables that any tool can read. See docs/audit.md.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace leash::audit {

// Takes the sealed folders of one run, and makes the folder `out` if it is missing.
Result<> export_csv(const std::vector<std::filesystem::path>& dirs,
                    const std::filesystem::path& out);

}  // namespace leash::audit
