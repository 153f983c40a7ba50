// Tells a folder whose syncs succeed, and whose files a power cut takes all the same.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace leash::io {

// Fails, saying why, if the folder is in memory or may be. It need not exist yet.
Result<> check_durable(const std::filesystem::path& folder);

// The file system that a folder is on. Once that is unmounted, the folder's path leads to what lay
// beneath: memory perhaps, and files there are hidden when the file system is back.
class Volume {
 public:
  explicit Volume(const std::filesystem::path& folder);

  // Fails, saying why, unless the folder would be made on it again, or on a durable one that has
  // taken its place.
  [[nodiscard]] Result<> check_mounted() const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path mount_point_;
  std::uint64_t device_;
};

}  // namespace leash::io
