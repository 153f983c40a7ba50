// One folder of a bucket, which holds a robot's files under the names that they have on the disk.
#pragma once

#include <span>
#include <string>
#include <utility>

#include "archive/bucket/bucket.h"
#include "log/read/manifest.h"

namespace leash::archive {

// Logs lie at ROBOT/ or at SITE/ROBOT/.
inline constexpr int kFolderDepth = 2;

// Whether it is named as a segment or a clip.
bool is_log_file(const io::FileInfo& file);
// For a segment or clip whose own name is taken by different bytes.
std::string second_name(const std::string& name, const std::string& sha256);

class Shelf {
 public:
  // `folder` is empty, or ends with a slash.
  Shelf(Bucket& bucket, std::string folder) : bucket_(bucket), folder_(std::move(folder)) {}

  // Only segments, clips and folders, with names that are safe on a disk.
  Result<Listing> list();
  Result<std::optional<Object>> head(const std::string& name) {
    return bucket_.head(folder_ + name);
  }
  // Sees that the bucket has the disk's bytes, and returns their checksum. `there` is from head().
  // If that differs it stays, and the file goes beside it as a second copy.
  Result<std::string> keep(io::Disk& disk, const std::string& name,
                           const std::optional<Object>& there);
  // Fails if the bytes have changed since they were kept.
  Result<std::string> fetch(const io::FileInfo& file);

  // Gives the disk the note of the robot's site, if it has none.
  Result<> fetch_site(io::Disk& disk);

  // It lists only what has reached the bucket, so it is not a copy of the disk's. One that
  // has changed since it was written counts as empty.
  Result<log::Manifest> manifest();
  [[nodiscard]] bool has_damaged_manifest() const { return has_damaged_manifest_; }
  // Adds those of `kept` that the disk's manifest lists. One thread at a time may call it. False
  // if it did not list the segment before the last of them.
  Result<bool> add_to_manifest(io::Disk& disk, std::span<const log::Segment> kept);

 private:
  Bucket& bucket_;
  const std::string folder_;
  bool has_damaged_manifest_ = false;
};

// The file gets its name only once it is whole and durable.
Result<> store(io::Disk& disk, const std::string& name, std::string_view bytes);

}  // namespace leash::archive
