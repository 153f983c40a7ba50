#include "retention/clipper.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/try.h"
#include "log/block.h"
#include "log/images/images.h"

namespace leash::retention {
namespace {

constexpr Duration kClipWritePeriod = 1s;
constexpr Duration kLastFrameComesWithin = 1s;
constexpr std::size_t kLargestWrite = 1'000'000;
constexpr std::size_t kMostIncidentBytes = 16'000;

std::string block_of(const log::Image& image) {
  return log::encode_block(image.SerializeAsString());
}

}  // namespace

std::size_t Shot::bytes() const {
  std::size_t sum = sizeof(Shot) + image.ByteSizeLong();
  for (const jpeg::SharedRaw& raw : raws) sum += raw ? raw->bytes.size() : 0;
  return sum;
}

Clipper::Clipper(io::Disk& disk, BootId boot, ClipSettings settings, Instant now, WallTime wall)
    : settings_(settings),
      boot_(boot),
      shelf_(disk, boot, settings.disk_bytes),
      budget_(disk, settings.bytes_a_day, now, wall) {
  // What came before an incident must leave room on the disk for what comes after.
  settings_.memory_bytes = std::min(settings.memory_bytes, settings.disk_bytes / 2);
}

void Clipper::add(Shot shot) {
  for (std::size_t i = 0; i < shot.raws.size(); ++i) {
    if (!shot.raws[i]) continue;
    std::string& jpeg = i == 0 ? *shot.image.mutable_jpeg()
                               : *shot.image.mutable_views(static_cast<int>(i - 1))->mutable_jpeg();
    jpeg = encoder_.encode(*shot.raws[i], settings_.encoding);
  }
  shot.raws.clear();
  const std::size_t goal_bytes = shot.goal ? shot.goal->size() : 0;
  // The robot refuses to send such a frame too, and says so.
  if (shot.bytes() + goal_bytes > kLargestWrite - 2 * kSyncBytes) return;
  forget_before(shot.captured - kBefore);
  const bool shares_goal = !held_.empty() && held_.back().shot.goal == shot.goal;
  const std::size_t bytes = shot.bytes() + (shares_goal ? 0 : goal_bytes);
  held_.push_back({std::move(shot), bytes});
  for (held_bytes_ += bytes; held_bytes_ > settings_.memory_bytes;) {
    // While a slow card catches up, what came after the clip must not push the clip out.
    const auto spare = std::ranges::partition_point(
        held_, [this](const Held& one) { return one.shot.captured <= until_; });
    take(spare == held_.end() ? held_.begin() : spare);
  }
}

Result<> Clipper::begin(const Incident& incident) {
  TRY(budget_.admit(incident.at, incident.is_mark));
  forget_before(incident.at - kBefore);
  if (incident.at > until_) clip_bytes_ = 0;
  until_ = incident.at + kAfter;
  log::Image note;
  note.set_boot(static_cast<std::uint64_t>(boot_));
  note.set_unix_us(incident.wall.time_since_epoch().count());
  note.set_robot(incident.robot);
  note.set_incident(incident.what);
  if (incidents_.size() < kMostIncidentBytes) incidents_ += block_of(note);
  return {};
}

Result<bool> Clipper::write_some(Instant now, WallTime wall, bool ending) {
  if (now < next_write_ && !ending && !owes_a_whole_write()) return false;
  next_write_ = now + kClipWritePeriod;
  budget_.tend(now, wall, ending);
  // Readers go by the time in a file's name, so a clock that is set also starts a new one.
  const bool is_aged = file_ && std::chrono::abs(wall - file_made_) >= log::kLongestClipFile;
  if (!file_ && owes_a_frame() && clip_bytes_ + shelf_.file_bytes() > settings_.disk_bytes) {
    until_ = Instant::min();
    incidents_.clear();
    return fail("it has filled clips_mb, and so ends early; raise clips_mb");
  }
  std::string blocks = is_aged ? "" : take_blocks();
  const bool is_over =
      is_aged || (!owes_a_frame() && (ending || now - kLastFrameComesWithin > until_));
  if (blocks.empty() && (!file_ || !is_over)) {
    std::ignore = shelf_.leave_room();
    return false;
  }
  if (!file_) file_made_ = wall;
  const bool closes = is_over || file_bytes_ + blocks.size() + kLargestWrite > shelf_.file_bytes();
  if (closes) {
    log::Image end;
    end.set_ends_file(true);
    blocks += block_of(end);
  }
  const Result<> written = write(now, wall, blocks);
  if (closes && written) budget_.sync();
  if (closes || !written) {
    if (file_) clip_bytes_ += std::max(file_bytes_, log::kLeastClipCost);
    file_.reset();
    file_bytes_ = goal_in_file_ = 0;
  }
  return written.map([] { return true; });
}

Result<> Clipper::write(Instant now, WallTime wall, const std::string& blocks) {
  TRY(shelf_.leave_room());
  if (!file_) file_ = TRY(shelf_.create(wall));
  file_bytes_ += blocks.size();
  budget_.spend(now, wall, blocks.size() + log::kBytesForSync);
  return file_->append(blocks).and_then([&] { return file_->sync(); });
}

std::string Clipper::take_blocks() {
  std::string blocks = std::exchange(incidents_, {});
  while (blocks.size() < kSyncBytes && owes_a_frame()) {
    Shot shot = take(held_.begin());
    const std::uint64_t goal = shot.image.goal_digest();
    if (std::exchange(goal_in_file_, goal) != goal && shot.goal) shot.image.set_goal(*shot.goal);
    blocks += block_of(shot.image);
  }
  return blocks;
}

bool Clipper::owes_a_frame() const {
  return !held_.empty() && held_.front().shot.captured <= until_;
}

bool Clipper::owes_a_whole_write() const { return owes_a_frame() && held_bytes_ >= kSyncBytes; }

Shot Clipper::take(const std::deque<Held>::iterator& one) {
  Held taken = std::move(*one);
  held_.erase(one);
  held_bytes_ -= taken.bytes;
  return std::move(taken.shot);
}

void Clipper::forget_before(Instant captured) {
  while (!held_.empty() && !owes_a_frame() && held_.front().shot.captured < captured) {
    take(held_.begin());
  }
}

}  // namespace leash::retention
