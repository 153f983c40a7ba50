// Keeps a second run out of a folder while any process of the first is alive.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace leash::lab {

class FolderLocks {
 public:
  FolderLocks() = default;
  FolderLocks(const FolderLocks&) = delete;
  FolderLocks& operator=(const FolderLocks&) = delete;
  ~FolderLocks();

  // Makes the folder if it is missing.
  Result<> take(const std::filesystem::path& folder);

 private:
  std::vector<int> descriptors_;
};

}  // namespace leash::lab
