// A folder on a real file system.
#pragma once

#include <filesystem>
#include <memory>

#include "io/disk/disk.h"

namespace leash::io {

// For readers. Fails if there is no such folder.
Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& folder);

// For the folder's one writer. First makes it and its parents where they are missing, and makes
// every name in it durable. Fails while another such Disk is open on it, in any process. If
// the folder is removed, the next create() or list() makes it again in the same way, unless its
// disk has been unmounted. Only its user and group can read what it makes.
Result<std::unique_ptr<Disk>> make_disk(const std::filesystem::path& folder);

// Takes all rights from other users, if it may. Only for a file or folder that Leash has made.
void close_to_others(const std::filesystem::path& path);

}  // namespace leash::io
