// Holds the last 20 s of frames in memory. At an incident it writes those, and the next 10 s. Under
// an order to record, it writes each frame as it comes.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/fading_mean.h"
#include "jpeg/encoder.h"
#include "log/images/clips.h"
#include "log/record.pb.h"
#include "retention/clip_budget.h"
#include "wire/robot.pb.h"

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
  bool at_work = false;                     // It had a task or a driver, and was not held.

  // About the memory that it takes, without the goal.
  [[nodiscard]] std::size_t bytes() const;
};

struct Incident {
  Instant at;
  WallTime wall;
  std::string what;
  ClipCause cause = ClipCause::kHalt;
  std::string robot;
  bool repeats = false;  // It is the last one still, which needs no new note while its clip lasts.
};

// An order to record.
struct Quota {
  std::uint64_t order = 0;
  std::uint64_t bytes = 0;
  std::string words;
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
  // These take the place of the last. Each frame counts against them all.
  void record(std::vector<Quota> quotas) { quotas_ = std::move(quotas); }
  // The archive has the files before that number.
  void set_wanted_from(std::uint64_t number) { wanted_from_ = number; }
  [[nodiscard]] std::vector<wire::Recording> recordings() const;
  // Makes one write and sync, if any is due. True if it did. With `ending`, all is due. A failure
  // loses that write, and the clip goes on in a new file. It also fails, and ends the clip, where a
  // further file would push out the clip's own start.
  Result<bool> write_some(Instant now, WallTime wall, bool ending = false);

 private:
  struct Held {
    Shot shot;
    std::size_t bytes = 0;
    bool is_ordered = false;  // A recording has paid for it.
  };

  [[nodiscard]] std::uint64_t left_of(const Quota& quota) const;
  void charge(std::size_t bytes);
  bool charge_to_recordings(const Shot& shot, std::size_t goal_bytes);
  void note(WallTime wall, const std::string& robot, const std::string& what, bool is_recording);
  [[nodiscard]] bool is_owed(const Held& one) const;
  [[nodiscard]] bool owes_a_whole_write() const;
  Shot take(const std::deque<Held>::iterator& one);
  void forget_before(Instant captured);
  void add_frames(WallTime date, std::string& blocks, std::size_t& ordered_bytes);
  std::deque<Held>::iterator next_owed();
  Result<> write(Instant now, WallTime wall, const std::string& blocks, std::size_t ordered_bytes);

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
  std::vector<Quota> quotas_;
  std::uint64_t wanted_from_ = 0;
  bool has_room_to_record_ = true;
  Instant next_look_at_room_ = Instant::min();
  Instant last_ordered_ = Instant::min();  // Of the captures.
  FadingMean<> ordered_frame_bytes_;
};

}  // namespace leash::retention
