// A robot that starts at 14:03:00 UTC, and a reader whose local zone is UTC.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <sstream>

#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "rig/disk/memory_disk.h"

namespace leash::log {

using rig::kAfternoon;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

inline void set_zone(const char* zone) {
  setenv("TZ", zone, 1);
  tzset();
}

class Afternoon : public testing::Test {
 protected:
  Afternoon() { set_zone("UTC0"); }

  void damage(std::size_t segment, double share) {
    auto [name, bytes] = *std::next(rig::files_of(disk).begin(), static_cast<int>(segment));
    bytes.replace(static_cast<std::size_t>(share * static_cast<double>(bytes.size())), 2000, 2000,
                  '?');
    rig::put(disk, name, bytes);
  }

  io::MemoryDisk disk;
  rig::Drive drive{disk};
  std::ostringstream out;
};

}  // namespace leash::log
