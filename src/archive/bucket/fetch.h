// Copies robots' logs out of a bucket, with no help from the archive.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "archive/bucket/bucket.h"
#include "log/inspect/boots.h"

namespace leash::archive {

struct BucketLog {
  std::string folder;  // With a slash at its end.
  std::vector<io::FileInfo> files;
};

// Calls `on_log` for each that is in `folder` or under it, on several threads at once.
Result<> find_logs(Bucket& bucket, const std::string& folder,
                   const std::function<void(const BucketLog&)>& on_log);

// Makes `to` a log of the segments and clips that may hold some of `window`, and returns those. If
// there are none it makes nothing. After a failure, readers see that `to` is not whole.
Result<std::vector<io::FileInfo>> fetch_log(Bucket& bucket, const BucketLog& log,
                                            log::Window window, const std::filesystem::path& to);

}  // namespace leash::archive
