// A folder on a real file system.
#pragma once

#include <filesystem>
#include <memory>

#include "io/disk/disk.h"

namespace leash::io {

// Fails if there is no such folder.
Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& folder);

// First makes the folder and its parents, durably, where they are missing.
Result<std::unique_ptr<Disk>> make_disk(const std::filesystem::path& folder);

}  // namespace leash::io
