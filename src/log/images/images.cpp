#include "log/images/images.h"

#include <algorithm>
#include <charconv>
#include <vector>

#include "base/try.h"
#include "log/block.h"

namespace leash::log {
namespace {

constexpr std::uint64_t kFiles = 8;
constexpr std::uint64_t kSmallestFileBytes = 4096;
// With less than this the robot is about to halt, so the newest file goes too.
constexpr std::uint64_t kLastRoomBytes = 400'000;
// Damage may have taken frames from so long before or after those that are left.
constexpr Duration kDamageReaches = 10min;

Result<std::vector<io::FileInfo>> list_ring(io::Disk& disk) {
  std::vector<io::FileInfo> files = TRY(disk.list());
  std::erase_if(files, [](const auto& file) { return !file.name.ends_with(kImageExtension); });
  return files;
}

std::string name_after(const std::vector<io::FileInfo>& files) {
  std::uint64_t last = 0;
  for (const io::FileInfo& file : files) {
    std::from_chars(file.name.data(), file.name.data() + file.name.size(), last);
  }
  return fmt::format("{:010}{}", last + 1, kImageExtension);
}

bool parse(const std::optional<Block>& block, Image& image) {
  constexpr std::int64_t kFurthestUs = std::int64_t{1} << 52;  // So that no sum overflows.
  return block && block->payload &&
         image.ParseFromArray(block->payload->data(), static_cast<int>(block->payload->size())) &&
         image.unix_us() >= -kFurthestUs && image.unix_us() <= kFurthestUs;
}

}  // namespace

Result<> ImageRing::add(Image image) {
  // Files are deleted one by one, so each has the goal images of its own frames.
  std::string goal = std::move(*image.mutable_goal());
  image.clear_goal();
  std::string block = encode_block(image.SerializeAsString());
  if (block.size() > bytes_ / kFiles) return fail("an image is too large for the ring");
  const bool has_goal = file_ && block.size() <= room_in_file_ && goal_ == image.goal_digest();
  if (!goal.empty() && !has_goal) {
    image.set_goal(std::move(goal));
    std::string with_goal = encode_block(image.SerializeAsString());
    if (with_goal.size() <= bytes_ / kFiles) block = std::move(with_goal);
  }
  TRY(leave_room(block.size()));
  Result<> written;
  if (!file_ || block.size() > room_in_file_) written = open_file();
  if (!image.goal().empty()) goal_ = image.goal_digest();
  if (written) written = file_->append(block);
  if (written) {
    room_in_file_ -= block.size();
    bytes_sent_ += block.size() + (std::exchange(unsynced_, true) ? 0 : kBytesForSync);
  } else {
    file_.reset();
  }
  return written;
}

Result<> ImageRing::sync() {
  Result<> synced = std::exchange(unsynced_, false) && file_ ? file_->sync() : Result<>();
  if (!synced) file_.reset();
  return synced;
}

// On a disk that is nearly full, new images take the place of old ones.
Result<> ImageRing::leave_room(std::uint64_t bytes) {
  const std::uint64_t wanted = 2 * (bytes_ / kFiles) + bytes;
  std::uint64_t free = TRY(disk_.free_bytes());
  const std::size_t kept = free < kLastRoomBytes ? 0 : 1;
  if (free < wanted && files_left_ > kept) {
    const std::vector<io::FileInfo> files = TRY(list_ring(disk_));
    files_left_ = files.size();
    for (const io::FileInfo& oldest : files) {
      if (free >= wanted || (files_left_ == 1 && free >= kLastRoomBytes)) break;
      if (files_left_ == 1) file_.reset();
      TRY(disk_.remove(oldest.name));
      --files_left_;
      free += oldest.bytes;
    }
  }
  if (free < wanted) return fail("the disk is nearly full");
  return {};
}

Result<> ImageRing::open_file() {
  TRY(sync());
  room_in_file_ = bytes_ / kFiles;
  goal_ = 0;
  files_left_ = SIZE_MAX;
  const std::vector<io::FileInfo> files = TRY(list_ring(disk_));

  const auto cost = [](const io::FileInfo& file) {
    return std::max(file.bytes, kSmallestFileBytes);
  };
  std::uint64_t total = room_in_file_;
  for (const io::FileInfo& file : files) total += cost(file);
  for (const io::FileInfo& oldest : files) {
    if (total <= bytes_) break;
    TRY(disk_.remove(oldest.name));
    total -= cost(oldest);
  }
  file_ = TRY(disk_.create(name_after(files)));
  return {};
}

Result<std::uint64_t> scan_images(io::Disk& disk, const std::string& file,
                                  const std::function<void(const Image&, std::uint64_t)>& take) {
  const std::optional<std::uint64_t> bytes_before = TRY(disk.size_of(file));
  const bool is_open = disk.being_written(file);
  BlockScanner scanner(disk, file, 0);
  Image image;
  Result<> intact;
  std::uint64_t end = 0;  // Of the last intact block. Two zeros lie between blocks.
  const auto damaged_until = [&](std::uint64_t offset) {
    if (intact) intact = fail("damage in {}: bytes {} to {} are damaged", file, end, offset - 1);
  };
  std::uint64_t last_end = 0;  // Of any block.
  Result<std::optional<Block>> next;
  while ((next = scanner.next()) && *next) {
    const Block block = next->value_or(Block());
    // A power cut takes a block's end, or leaves zeros there. It spares no unreadable one's zeros.
    const bool follows_whole_one = last_end > end && block.offset == last_end + 2;
    const bool is_intact = parse(block, image);
    if (is_intact ? block.offset > end + 2 : follows_whole_one) damaged_until(block.offset);
    last_end = block.offset + block.bytes;
    if (!is_intact) continue;
    end = last_end;
    take(image, block.offset);
  }
  const std::optional<std::uint64_t> bytes = TRY(disk.size_of(file));
  if (!bytes) return 0;
  if (!next) return fail("damage in {}: {}", file, next.error().message);
  const bool grows = is_open || bytes != bytes_before;
  if (!grows && last_end > end && last_end + 1 == *bytes) damaged_until(*bytes);
  return intact.map([&] { return grows ? 0 : *bytes - std::min(*bytes, end + 1); });
}

std::string owner_of(io::Disk& disk, const ClipFile& clip, Owners& owners) {
  BlockScanner scanner(disk, clip.name, 0);
  while (const std::optional<Block> block = scanner.next().value_or(std::nullopt)) {
    if (Image image; parse(block, image) && image.boot() != 0) return owners.of(image);
  }
  return owners.of(clip.boot);
}

Result<ImageIndex> ImageIndex::make(io::Disk& disk, WallTime from, WallTime to) {
  ImageIndex index(disk);
  std::optional<bool> is_near;  // Whether any frame of the last file is. Absent: none has a time.
  const auto add = [&](const std::string& file) {
    is_near.reset();
    return scan_images(disk, file, [&](const Image& image, std::uint64_t offset) {
      if (image.ends_file() || !image.incident().empty()) return;
      Place place{file, offset};
      if (image.has_unix_us()) {
        const WallTime time = place.captured.emplace(Duration(image.unix_us()));
        is_near = is_near == true || (time + kDamageReaches >= from && time - kDamageReaches <= to);
      }
      if (!image.goal().empty()) index.goals_[image.goal_digest()] = place;
      index.places_[{BootId{image.boot()}, FrameNumber{image.frame()}}] = place;
    });
  };
  for (const io::FileInfo& file : TRY(list_ring(disk))) {
    if (const auto torn = add(file.name); !torn && is_near.value_or(true))
      index.damage_.push_back(torn.error().message);
  }
  for (const ClipFile& clip : TRY(list_clips(disk))) {
    if (!clip.may_overlap(from, to)) continue;
    const Result<std::uint64_t> torn = add(clip.name);
    if (!torn) index.damage_.push_back(torn.error().message);
    if (torn && *torn > 0) index.torn_[clip.name] = *torn;
  }
  return index;
}

bool ImageIndex::date(Key key, WallTime captured) {
  const auto place = places_.find(key);
  if (place == places_.end()) return false;
  if (!place->second.captured) place->second.captured = captured;
  return true;
}

std::vector<std::pair<WallTime, ImageIndex::Key>> ImageIndex::between(WallTime from,
                                                                      WallTime to) const {
  std::vector<std::pair<WallTime, Key>> found;
  for (const auto& [key, place] : places_) {
    if (place.captured && place.captured >= from && place.captured <= to)
      found.emplace_back(*place.captured, key);
  }
  std::ranges::sort(found);
  return found;
}

std::optional<Image> ImageIndex::find(BootId boot, FrameNumber frame) const {
  const auto place = places_.find({boot, frame});
  if (place == places_.end()) return std::nullopt;
  std::optional<Image> image = read(place->second);
  if (image && goals_.contains(image->goal_digest())) {
    image->set_goal(read(goals_.at(image->goal_digest())).value_or(Image()).goal());
  }
  return image;
}

std::optional<Image> ImageIndex::read(const Place& place) const {
  BlockScanner scanner(*disk_, place.file, place.offset);
  Image image;
  if (!parse(scanner.next().value_or(std::nullopt), image)) return std::nullopt;
  return image;
}

}  // namespace leash::log
