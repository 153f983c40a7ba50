#include "retention/clipper.h"

#include <algorithm>
#include <functional>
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
constexpr Duration kLookAtRoomPeriod = 1s;

// Far longer than a frame waits for its write, unless the clock has been set meanwhile.
bool is_of_another_clock(const log::Image& image, WallTime wall) {
  return image.has_unix_us() &&
         std::chrono::abs(WallTime(Duration(image.unix_us())) - wall) > 5 * log::kLongestClipFile;
}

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
  const bool is_ordered = charge_to_recordings(shot, goal_bytes);
  held_.push_back({std::move(shot), bytes, is_ordered});
  for (held_bytes_ += bytes; held_bytes_ > settings_.memory_bytes;) {
    // While a slow card catches up, what came after the clip must not push the clip out.
    const auto spare = std::ranges::partition_point(
        held_, [this](const Held& one) { return one.shot.captured <= until_; });
    take(spare == held_.end() ? held_.begin() : spare);
  }
}

Result<> Clipper::begin(const Incident& incident) {
  TRY(budget_.admit(incident.at, incident.cause));
  forget_before(incident.at - kBefore);
  const bool is_new = incident.at > std::exchange(until_, incident.at + kAfter);
  if (is_new) clip_bytes_ = 0;
  if (is_new || !incident.repeats) note(incident.wall, incident.robot, incident.what, false);
  return {};
}

void Clipper::note(WallTime wall, const std::string& robot, const std::string& what,
                   bool is_recording) {
  log::Image note;
  note.set_boot(static_cast<std::uint64_t>(boot_));
  note.set_unix_us(wall.time_since_epoch().count());
  note.set_robot(robot);
  note.set_incident(what);
  note.set_begins_recording(is_recording);
  if (incidents_.size() < kMostIncidentBytes) incidents_ += block_of(note);
}

std::uint64_t Clipper::left_of(const Quota& quota) const {
  return quota.bytes - std::min(quota.bytes, budget_.recorded(quota.order));
}

void Clipper::charge(std::size_t bytes) {
  for (const Quota& quota : quotas_) {
    if (left_of(quota) > 0)
      budget_.set_recorded(quota.order, budget_.recorded(quota.order) + bytes);
  }
}

// Its goal image is charged only if a file takes that, but must fit too.
bool Clipper::charge_to_recordings(const Shot& shot, std::size_t goal_bytes) {
  const auto lasts = [this](const Quota& quota) { return left_of(quota) > 0; };
  if (!shot.at_work || std::ranges::none_of(quotas_, lasts)) return false;
  const std::size_t bytes = shot.bytes();
  ordered_frame_bytes_.add(static_cast<double>(bytes), ordered_frame_bytes_.get() > 0 ? 32 : 1);
  if (shot.captured >= next_look_at_room_) {
    next_look_at_room_ = shot.captured + kLookAtRoomPeriod;
    has_room_to_record_ = shelf_.has_room_to_record(wanted_from_);
  }
  if (!has_room_to_record_) return false;
  const auto payer = std::ranges::find_if(
      quotas_, [&](const Quota& quota) { return left_of(quota) >= bytes + goal_bytes; });
  charge(bytes);
  if (payer == quotas_.end()) return false;
  if (std::exchange(last_ordered_, shot.captured) < shot.captured - kLastFrameComesWithin)
    note(WallTime(Duration(shot.image.unix_us())), shot.image.robot(), payer->words, true);
  return true;
}

std::vector<wire::Recording> Clipper::recordings() const {
  std::vector<wire::Recording> all;
  for (const Quota& quota : quotas_) {
    wire::Recording& one = all.emplace_back();
    one.set_order(quota.order);
    one.set_bytes_left(left_of(quota));
    one.set_frame_bytes(static_cast<std::uint32_t>(ordered_frame_bytes_.get()));
    one.set_waits(!has_room_to_record_);
  }
  return all;
}

Result<bool> Clipper::write_some(Instant now, WallTime wall, bool ending) {
  if (now < next_write_ && !ending && !owes_a_whole_write()) return false;
  next_write_ = now + kClipWritePeriod;
  budget_.tend(now, wall, ending);
  // Readers go by the time in a file's name, so a clock that is set also starts a new one, and the
  // frames from before that go in a file of their own time.
  const auto next = next_owed();
  const bool is_earlier = next != held_.end() && is_of_another_clock(next->shot.image, wall);
  const WallTime date = is_earlier ? WallTime(Duration(next->shot.image.unix_us())) : wall;
  const bool is_aged = file_ && std::chrono::abs(date - file_made_) >= log::kLongestClipFile;
  const bool is_incident = !held_.empty() && held_.front().shot.captured <= until_;
  if (!file_ && is_incident && clip_bytes_ + shelf_.file_bytes() > settings_.disk_bytes) {
    until_ = Instant::min();
    incidents_.clear();
    return fail("it has filled clips_mb, and so ends early; raise clips_mb");
  }
  std::size_t ordered_bytes = 0;
  std::string blocks;
  if (!is_aged) {
    blocks = !is_earlier ? std::exchange(incidents_, {}) : file_ ? "" : incidents_;
    add_frames(date, blocks, ordered_bytes);
  }
  const bool has_all = now - kLastFrameComesWithin > std::max(until_, last_ordered_);
  const bool is_over = is_aged || (next_owed() == held_.end() && (ending || has_all));
  if (blocks.empty() && (!file_ || !is_over)) {
    std::ignore = shelf_.leave_room();
    return false;
  }
  if (!file_) file_made_ = date;
  const bool closes = is_over || file_bytes_ + blocks.size() + kLargestWrite > shelf_.file_bytes();
  if (closes) {
    log::Image end;
    end.set_ends_file(true);
    blocks += block_of(end);
  }
  const Result<> written = write(now, wall, blocks, ordered_bytes);
  if (closes && written) budget_.sync();
  if (closes || !written) {
    if (file_) clip_bytes_ += std::max(file_bytes_, log::kLeastClipCost);
    file_.reset();
    file_bytes_ = goal_in_file_ = 0;
  }
  return written.map([] { return true; });
}

Result<> Clipper::write(Instant now, WallTime wall, const std::string& blocks,
                        std::size_t ordered_bytes) {
  TRY(shelf_.leave_room());
  if (!file_) file_ = TRY(shelf_.create(file_made_));
  file_bytes_ += blocks.size();
  budget_.spend(now, wall,
                blocks.size() - ordered_bytes + (ordered_bytes > 0 ? 0 : log::kBytesForSync));
  return file_->append(blocks).and_then([&] { return file_->sync(); });
}

void Clipper::add_frames(WallTime date, std::string& blocks, std::size_t& ordered_bytes) {
  while (blocks.size() < kSyncBytes) {
    const auto next = next_owed();
    if (next == held_.end() || is_of_another_clock(next->shot.image, date)) return;
    const bool is_ordered = next->is_ordered;
    Shot shot = take(next);
    const std::uint64_t goal = shot.image.goal_digest();
    if (std::exchange(goal_in_file_, goal) != goal && shot.goal) shot.image.set_goal(*shot.goal);
    if (is_ordered && !shot.image.goal().empty()) charge(shot.image.goal().size());
    const std::string block = block_of(shot.image);
    blocks += block;
    ordered_bytes += is_ordered ? block.size() : 0;
  }
}

std::deque<Clipper::Held>::iterator Clipper::next_owed() {
  return std::ranges::find_if(held_, std::bind_front(&Clipper::is_owed, this));
}

bool Clipper::is_owed(const Held& one) const {
  return one.is_ordered || one.shot.captured <= until_;
}

bool Clipper::owes_a_whole_write() const {
  std::size_t owed = 0;
  for (const Held& one : held_) owed += is_owed(one) ? one.bytes : 0;
  return owed >= kSyncBytes;
}

Shot Clipper::take(const std::deque<Held>::iterator& one) {
  Held taken = std::move(*one);
  held_.erase(one);
  held_bytes_ -= taken.bytes;
  return std::move(taken.shot);
}

void Clipper::forget_before(Instant captured) {
  while (!held_.empty() && !is_owed(held_.front()) && held_.front().shot.captured < captured) {
    take(held_.begin());
  }
}

}  // namespace leash::retention
