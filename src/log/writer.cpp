#include "log/writer.h"

#include <algorithm>
#include <cassert>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/try.h"
#include "log/block.h"
#include "log/mark.h"
#include "log/read/history.h"

namespace leash::log {
namespace {

// These bound a recap's size, and the reading at a start.
constexpr int kMostClocks = 32;
constexpr int kMostOtherBoots = 256;
constexpr int kMostEmpty = 32;
constexpr std::size_t kMostBootsRead = 500;
constexpr std::size_t kNearForebears = 32;

// The nearest, from the latest back, and then the oldest.
std::vector<BootId> forebears_of_last(std::span<const Segment> segments) {
  std::vector<BootId> boots;
  for (const Segment& segment : segments | std::views::reverse) {
    if (boots.empty() || boots.back() != segment.boot) boots.push_back(segment.boot);
  }
  boots.erase(boots.begin());
  if (boots.size() > kNearForebears) boots.erase(boots.begin() + kNearForebears, boots.end() - 1);
  return boots;
}

std::uint32_t format_for(const google::protobuf::RepeatedPtrField<Record>& records) {
  const bool names_person = std::ranges::any_of(records, [](const Record& record) {
    return !record.schedule().person().empty() || !record.instruction().person().empty();
  });
  return names_person ? kFormat : kFormatWithNoPerson;
}

}  // namespace

Result<> Writer::append(Batch batch) {
  if (records_ == 0) {
    assert(!batch.records().empty() && batch.records(0).has_boot());
    boot_ = BootId{batch.records(0).boot().id()};
    Batch boot;  // Even the first segment then holds two copies of the limits.
    *boot.add_records() = batch.records(0);
    in_force_.add(std::move(boot));
  }
  batch.set_first_record(records_);

  Result<> written;
  if (!segment_ || should_seal_before(batch)) written = open_segment(batch);
  if (written) written = write(batch);
  if (!written) {
    // The kernel may have dropped the failed pages, and a later sync would not say so.
    segment_.reset();
    return written;
  }

  if (!std::exchange(unproven_segment_, {}).empty()) {
    ++next_number_;
    summary_.Clear();
  }
  for (const Record& record : batch.records()) add_to(summary_, record);
  records_ += batch.records_size();
  ticks_run_ = batch.ticks_run();
  // Sealed, it can go to the archive with its checksum before the robot exits.
  if (std::ranges::any_of(batch.records(), &Record::has_end)) segment_.reset();
  in_force_.add(std::move(batch));
  Extent reached;
  reached.set_boot(static_cast<std::uint64_t>(boot_));
  reached.set_segment(next_number_ - 1);
  reached.set_records(records_);
  reached.set_ticks_run(ticks_run_);
  write_mark(disk_, reached);
  return {};
}

// A new segment costs two more syncs, so it waits for a batch that no plan is waiting for.
bool Writer::should_seal_before(const Batch& batch) const {
  const int patience = std::ranges::any_of(batch.records(), &Record::has_schedule) ? 2 : 1;
  return format_for(batch.records()) > segment_format_ ||
         segment_bytes_ >= patience * kSegmentBytes ||
         ticks_run_ - segment_opened_ >= patience * kSegmentTicks;
}

// Goes on from the folder's newest segment, and notes what came before this boot.
Result<> Writer::find_place() {
  std::vector<Segment> segments = TRY(list_segments(disk_));
  const auto leaps = [](const Segment& one, const Segment& next) {
    return next.number != one.number + 1;
  };
  std::set<BootId> boots;
  for (const Segment& segment : segments) boots.insert(segment.boot);
  // Ordering reads from every boot, which after days of crashing would hold up the start.
  if (boots.size() <= kMostBootsRead ||
      std::ranges::adjacent_find(segments, leaps) != segments.end()) {
    segments = TRY(list_history(disk_));
    std::vector<BootId> loose = unfollowed_boots(segments);
    if (!segments.empty()) std::erase(loose, segments.back().boot);
    for (const BootId boot : loose | std::views::take(kMostOtherBoots)) {
      of_boot_.add_other_boots(static_cast<std::uint64_t>(boot));
    }
  }
  next_number_ = segments.empty() ? 1 : segments.back().number + 1;
  // A folder that was emptied on purpose begins again.
  if (segments.empty()) return read_mark(disk_) ? disk_.remove(kMarkName) : Result<>();
  of_boot_.set_previous_boot(static_cast<std::uint64_t>(segments.back().boot));
  // Should some be lost, no wrong clock can then put this boot first, which would hide the gap.
  for (const BootId boot : forebears_of_last(segments)) {
    of_boot_.add_other_boots(static_cast<std::uint64_t>(boot));
  }
  note_extent(segments);
  heed_mark(segments);
  return {};
}

void Writer::note_extent(std::span<const Segment> segments) {
  for (const Segment& segment : segments | std::views::reverse | std::views::take(kMostEmpty)) {
    // A killed robot's last write may be only in the cache, and must not be lost once it is noted.
    // Trouble with an old file must not keep the robot from driving.
    if (!disk_.settle(segment.name)) break;
    const Extent extent = read_reach(disk_, segment);
    if (extent.records() == 0) continue;
    *of_boot_.mutable_previous_extent() = extent;
    const Opening opening = read_opening(disk_, segment);
    const std::optional<WallTime> last_clock = read_last_tick_zero(disk_, segment);
    const auto end = set_time(extent.ticks_run(), last_clock ? last_clock : opening.tick_zero);
    of_boot_.set_previous_end_us(end.value_or(WallTime()).time_since_epoch().count());
    break;
  }
}

// This boot will write over the mark, so its recaps have to keep what the mark shows to be lost.
void Writer::heed_mark(std::span<const Segment> segments) {
  const std::optional<Extent> mark = read_mark(disk_);
  const auto reach = [](const Extent& one) {
    return std::tuple(one.segment(), one.records(), one.ticks_run());
  };
  if (!mark || reach(*mark) <= reach(of_boot_.previous_extent())) return;
  const bool is_last =
      mark->boot() == of_boot_.previous_boot() || mark->boot() == of_boot_.previous_extent().boot();
  const bool is_gone = mark->segment() >= next_number_ &&
                       std::ranges::count(segments, BootId{mark->boot()}, &Segment::boot) == 0;
  if (!is_last && !is_gone) return;  // It came with another disk's backup.
  *of_boot_.mutable_previous_extent() = *mark;
  next_number_ = std::max(next_number_, mark->segment() + 1);
  if (!is_gone) return;
  of_boot_.add_other_boots(of_boot_.previous_boot());
  of_boot_.set_previous_boot(mark->boot());
}

Result<> Writer::open_segment(const Batch& first) {
  segment_.reset();  // Closing trims it, and it must not change once the next one exists.
  // Otherwise a full disk would gain a file with each retry.
  if (!unproven_segment_.empty()) TRY(disk_.remove(unproven_segment_));
  if (next_number_ == 0) TRY(find_place());
  unproven_segment_ = segment_name(next_number_, boot_);
  segment_ = TRY(disk_.create(unproven_segment_));
  segment_bytes_ = reserved_bytes_ = 0;
  segment_opened_ = ticks_run_;

  Batch opening;
  opening.set_ticks_run(ticks_run_);
  opening.set_first_record(records_);
  *opening.mutable_recap() = in_force_.recap();
  opening.mutable_recap()->MergeFrom(of_boot_);
  segment_format_ = std::max(format_for(opening.recap().records()), format_for(first.records()));
  opening.mutable_recap()->set_format(segment_format_);
  if (records_ > 0 && summary_.tick_zeros_us_size() <= kMostClocks) {
    *opening.mutable_recap()->mutable_previous_segment() = summary_;
  }
  return write(opening);
}

// Each block is synced before the next is written, so only a segment's last block can be torn.
Result<> Writer::write(const Batch& batch) {
  const std::string block = encode_block(batch.SerializeAsString());
  if (block.size() > kMaxBlockBytes) {
    return fail("a batch of {} bytes is over the log's limit of {}", block.size(), kMaxBlockBytes);
  }
  if (const std::uint64_t needed = segment_bytes_ + block.size(); needed > reserved_bytes_) {
    // In growing steps, since a robot that crashes at each start leaves its reserve each time.
    reserved_bytes_ = needed + std::clamp<std::uint64_t>(needed, 4 << 10, 256 << 10);
    segment_->reserve(reserved_bytes_);
  }
  return segment_->append(block).and_then([&] { return segment_->sync(); }).map([&] {
    segment_bytes_ += block.size();
    bytes_written_ += block.size();
  });
}

}  // namespace leash::log
