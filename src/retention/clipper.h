// Holds the last 20 s of frames in memory. At an incident it writes those, and the next 10 s.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "jpeg/encoder.h"
#include "log/images/clips.h"
#include "log/record.pb.h"
#include "retention/clip_budget.h"

namespace leash::retention {

struct ClipSettings {
  std::uint64_t disk_bytes = 0;  // 0: keep no clips.
  std::uint64_t memory_bytes = 32'000'000;
  double bytes_a_day = 5e8;
  jpeg::Encoding encoding;  // For raw pictures.
};

// One frame.
struct Shot {
  Instant captured;
  log::Image image;
  // Empty, or one for each camera, the main one first. Where one is not null, it has no JPEG yet.
  std::vector<jpeg::SharedRaw> raws;
  std::shared_ptr<const std::string> goal;  // May be null.
  bool short_of_air = false;                // The robot's radio was, at the time.

  // About the memory that it takes, without the goal.
  [[nodiscard]] std::size_t bytes() const;
};

struct Incident {
  Instant at;
  WallTime wall;
  std::string what;
  bool is_mark = false;  // Half of the budget is kept for these, so that routine stops leave some.
  std::string robot;
};

// One thread uses it. It reads no clock.
class Clipper {
 public:
  static constexpr Duration kBefore = 20s;
  static constexpr Duration kAfter = log::kClipAfter;
  // The log's next sync may wait behind this much, and one frame.
  static constexpr std::size_t kSyncBytes = 128'000;

  Clipper(io::Disk& disk, BootId boot, ClipSettings settings, Instant now, WallTime wall);

  void add(Shot shot);
  // Fails if the budget is spent.
  Result<> begin(const Incident& incident);
  // Makes one write and sync, if any is due. True if it did. With `ending`, all is due. A failure
  // loses that write, and the clip goes on in a new file. It also fails, and ends the clip, where a
  // further file would push out the clip's own start.
  Result<bool> write_some(Instant now, WallTime wall, bool ending = false);

 private:
  struct Held {
    Shot shot;
    std::size_t bytes = 0;
  };

  [[nodiscard]] bool owes_a_frame() const;
  [[nodiscard]] bool owes_a_whole_write() const;
  Shot take(const std::deque<Held>::iterator& one);
  void forget_before(Instant captured);
  std::string take_blocks();
  Result<> write(Instant now, WallTime wall, const std::string& blocks);

  ClipSettings settings_;
  BootId boot_;
  log::ClipShelf shelf_;
  jpeg::Encoder encoder_;
  std::deque<Held> held_;  // Oldest first.
  std::size_t held_bytes_ = 0;
  std::string incidents_;           // As blocks that have yet to be written.
  Instant until_ = Instant::min();  // Frames that were captured by then are owed to a clip.
  Instant next_write_ = Instant::min();
  std::unique_ptr<io::File> file_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t clip_bytes_ = 0;  // Of the closed files, since the present clip began.
  WallTime file_made_;
  std::uint64_t goal_in_file_ = 0;  // The digest of the last.
  ClipBudget budget_;
};

}  // namespace leash::retention
