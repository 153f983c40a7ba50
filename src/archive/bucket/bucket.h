// An object store. Keys are paths as in the archive's folder. Nothing is ever deleted there.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "config/document.h"
#include "io/disk/disk.h"

namespace leash::archive {

struct Object {
  std::string sha256;  // As put() noted it. Empty if another program put it there.
  std::string bytes;
};

struct Listing {
  std::vector<io::FileInfo> files;  // Backwards, by the day that they came and then by name.
  std::vector<std::string> folders;
};

struct BucketLimits {
  Duration round = 5s;        // Between looks at the bucket and the disk, and between tries.
  Duration patience = 4s;     // All that a robot's call waits for the bucket, in 20 s.
  Duration alarm = 20s;       // For which the bucket must fail before robots are told.
  Duration open_rest = 100s;  // An open segment goes once its robot has added nothing for so long.
  double kept_free = 0.05;    // The share of the disk that a restore leaves to new records.
};

// Every call blocks, and several threads may call at once.
class Bucket {
 public:
  virtual ~Bucket() = default;

  virtual Result<> put(const std::string& key, const std::string& bytes) = 0;
  // Without its bytes. Like get(), it gives nothing if there is no such object.
  virtual Result<std::optional<Object>> head(const std::string& key) = 0;
  virtual Result<std::optional<Object>> get(const std::string& key) = 0;
  // The range must be within the object.
  virtual Result<std::string> read(const std::string& key, std::uint64_t offset,
                                   std::size_t bytes) = 0;
  // What is directly in `folder`, which is empty or ends with a slash.
  virtual Result<Listing> list(const std::string& folder) = 0;
  // What is under way fails within a second, and so does all that follows.
  virtual void close() {}
  [[nodiscard]] virtual std::string url() const = 0;
};

// The S3-compatible bucket of the config's [bucket] table, or null if there is none. It makes no
// call yet.
std::shared_ptr<Bucket> read_bucket(config::Table root);

}  // namespace leash::archive
