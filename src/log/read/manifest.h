// An archive's list of the segments that it has taken from one robot, so that a reader misses any.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "log/segment.h"

namespace leash::log {

// It has a line for each boot, as they came: the boot's id, its first and last segment, and the
// records, ticks and time that it had reached by the end of that one, and Entry::found.
inline constexpr const char* kManifestName = "manifest.txt";
// One that the archive could not read. It counts for as long as it is there.
inline constexpr const char* kUnreadableManifestName = "manifest.unreadable";
// Beside it, the segment that is on its way.
inline constexpr const char* kIncomingName = "incoming.part";
// While a folder has it, files have yet to come there from the archive's bucket.
inline constexpr const char* kRestoringName = "bucket.restoring";
// An empty file says that the robot has sent a segment, from before that has its name until the
// manifest lists it. Otherwise it would pass for a boot's end that was copied in by hand.
inline constexpr std::string_view kSentExtension = ".sent";
std::string sent_name(const Segment& segment);

struct Ending;

class Manifest {
 public:
  struct Entry {
    BootId boot{};
    std::uint64_t first = 0;
    std::uint64_t last = 0;
    std::uint64_t records = 0;  // Both are 0 if they were not noted.
    Tick ticks_run = 0;
    std::int64_t unix_ms = 0;  // Likewise, or if its clock was not set.
    bool found = false;        // Its last segment is here, but the robot has not sent it sealed.
  };

  // Empty if the folder has none. A line that makes no sense is left out.
  static Result<Manifest> read(io::Disk& disk);
  // The same, of just one of its two files.
  static Result<Manifest> read_file(io::Disk& disk, const std::string& name);
  static Manifest parse(const std::string& text);
  [[nodiscard]] std::string text() const;
  // Atomic, and durable on return.
  Result<> write(io::Disk& disk) const;

  // Reads how far the segment reaches, and its `ending` unless that is given. False if that changes
  // nothing.
  bool add(io::Disk& disk, const Segment& segment, bool found, const Ending* ending = nullptr);
  bool add(const Entry& added);
  [[nodiscard]] const Entry* find(BootId boot) const;
  [[nodiscard]] bool lists(const Segment& segment) const;
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }

 private:
  std::vector<Entry> entries_;
};

}  // namespace leash::log
