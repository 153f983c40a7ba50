// An archive's list of the segments that it has taken from one robot, so that a reader misses any.
#pragma once

#include <cstdint>
#include <vector>

#include "log/segment.h"

namespace leash::log {

// It has a line for each boot, oldest first: the boot's id, and its first and last segment.
inline constexpr const char* kManifestName = "manifest.txt";

class Manifest {
 public:
  struct Entry {
    BootId boot{};
    std::uint64_t first = 0;
    std::uint64_t last = 0;
  };

  // Empty if the folder has none. A line that makes no sense is left out.
  static Result<Manifest> read(io::Disk& disk);
  // Atomic, and durable on return.
  Result<> write(io::Disk& disk) const;

  // False if it was listed already.
  bool add(const Segment& segment);
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace leash::log
