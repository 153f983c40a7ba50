// The images that recent plans came from: a ring of a few files in the log's folder.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "io/disk/disk.h"
#include "log/images/clips.h"
#include "log/read/outline.h"
#include "log/record.pb.h"

namespace leash::log {

inline constexpr std::string_view kImageExtension = ".leashimg";
// A file, an eighth of the ring, must hold the largest frame.
inline constexpr std::uint64_t kMinRingBytes = 8'000'000;
// What ext4 adds to a sync of a file that has grown, as bench/card_writes.py shows.
inline constexpr std::uint64_t kBytesForSync = 32'000;

// One thread at a time uses it.
class ImageRing {
 public:
  // The ring's files never hold more than `bytes` together.
  ImageRing(io::Disk& disk, std::uint64_t bytes) : disk_(disk), bytes_(bytes) {}

  // Give each image its goal: a file keeps that once. When the disk is nearly full, the ring
  // shrinks and then refuses, since the log needs the room more.
  Result<> add(Image image);
  Result<> sync();
  // Shrinks it if the disk is nearly full. Fails if `bytes` more still would not fit.
  Result<> leave_room(std::uint64_t bytes);
  // About what the card has been sent for it, with the file system's own writes.
  [[nodiscard]] std::uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  Result<> open_file();

  io::Disk& disk_;
  std::uint64_t bytes_;
  std::unique_ptr<io::File> file_;
  std::uint64_t room_in_file_ = 0;
  std::uint64_t bytes_sent_ = 0;
  std::uint64_t goal_ = 0;             // The digest of the last one in the file.
  std::size_t files_left_ = SIZE_MAX;  // At most. It spares listing the folder.
  bool unsynced_ = false;
};

// Gives each intact block of a ring's or a clip's file, with its offset. It then fails if some
// bytes could not be read, other than a torn tail, whose size it returns. A file that has been
// deleted has no flaw.
Result<std::uint64_t> scan_images(io::Disk& disk, const std::string& file,
                                  const std::function<void(const Image&, std::uint64_t)>& take);

// The robot that made it. Empty if nothing says.
std::string owner_of(io::Disk& disk, const ClipFile& clip, Owners& owners);

// Finds the images that were in the ring or in a clip when it was made.
class ImageIndex {
 public:
  using Key = std::pair<BootId, FrameNumber>;

  // It leaves out clips that are far from those times.
  static Result<ImageIndex> make(io::Disk& disk, WallTime from = WallTime::min(),
                                 WallTime to = WallTime::max());

  // With the other cameras' views, and the goal image if the ring still has that. Nothing if the
  // ring has dropped the image, or never had it.
  [[nodiscard]] std::optional<Image> find(BootId boot, FrameNumber frame) const;
  // Gives a time to an image that was kept with none, as up to 0.4.0. False if it is not here.
  bool date(Key key, WallTime captured);
  // In order of time.
  [[nodiscard]] std::vector<std::pair<WallTime, Key>> between(WallTime from, WallTime to) const;
  // A sentence each.
  [[nodiscard]] const std::vector<std::string>& damage() const { return damage_; }
  // The size of each clip's, by its name. Any power cut may tear the ring.
  [[nodiscard]] const std::map<std::string, std::uint64_t>& torn_tails() const { return torn_; }

 private:
  struct Place {
    std::string file;
    std::uint64_t offset = 0;
    std::optional<WallTime> captured;
  };

  explicit ImageIndex(io::Disk& disk) : disk_(&disk) {}
  [[nodiscard]] std::optional<Image> read(const Place& place) const;

  io::Disk* disk_;
  std::vector<std::string> damage_;
  std::map<std::string, std::uint64_t> torn_;
  std::map<Key, Place> places_;
  std::map<std::uint64_t, Place> goals_;  // By digest.
};

}  // namespace leash::log
