// Tells a folder whose syncs succeed, and whose files a power cut takes all the same.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace leash::io {

// Fails, saying why, if the folder is in memory or may be. It need not exist yet.
Result<> check_durable(const std::filesystem::path& folder);

}  // namespace leash::io
