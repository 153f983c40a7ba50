#include "log/read/history.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "base/try.h"
#include "log/mark.h"
#include "log/read/joined.h"
#include "log/read/lineage.h"
#include "log/read/manifest.h"
#include "log/read/old_formats.h"
#include "log/read/outline.h"

namespace leash::log {
namespace {

constexpr int kMostListings = 5;

std::string segments_missing(std::uint64_t after, std::uint64_t before) {
  if (before <= after + 1) return {};
  return fmt::format("segments {} to {} are missing", after + 1, before - 1);
}

// False if it was known to reach further.
bool expect_of(Segment& segment, std::uint64_t records, Tick ticks_run) {
  auto least = std::tie(segment.least_records, segment.least_ticks_run);
  if (least > std::tie(records, ticks_run)) return false;
  least = std::tie(records, ticks_run);
  return true;
}

// Says of each segment what should follow it, and how far it should reach.
class Survey {
 public:
  Survey(std::vector<Life> lives, const Manifest& manifest, std::optional<Extent> mark,
         std::set<BootId> sent)
      : lives_(std::move(lives)),
        manifest_(manifest),
        mark_(std::move(mark)),
        sent_(std::move(sent)) {
    for (Life& life : lives_) {
      by_id_[life.id()] = &life;
      for (const Segment& segment : life.segments) numbers_.insert(segment.number);
    }
  }

  std::vector<Segment> history() && {
    check_manifest();
    for (std::size_t i = 0; i < lives_.size(); ++i) {
      std::vector<Segment>& segments = lives_[i].segments;
      for (std::size_t n = 1; n < segments.size(); ++n) {
        segments[n - 1].sequel = Sequel::kNext;
        segments[n - 1].missing_after =
            segments_missing(segments[n - 1].number, segments[n].number);
      }
      if (i > 0) check_start(lives_[i - 1], lives_[i]);
    }
    if (mark_ && !lives_.empty()) check_mark(*mark_);
    if (!lives_.empty()) check_oldest(lives_.front());
    for (Life& life : lives_) life.segments.back().sequel = sequel_of(life);
    std::vector<Segment> all;
    for (Life& life : lives_) std::ranges::move(life.segments, std::back_inserter(all));
    return all;
  }

 private:
  [[nodiscard]] Life* find(std::optional<BootId> id) const {
    return id && by_id_.contains(*id) ? by_id_.at(*id) : nullptr;
  }

  bool expect(BootId boot, std::uint64_t number, std::uint64_t records, Tick ticks_run) {
    Life* life = find(boot);
    if (life == nullptr) return true;
    const auto segment = std::ranges::find(life->segments, number, &Segment::number);
    return segment == life->segments.end() || expect_of(*segment, records, ticks_run);
  }

  // Whether its numbers go on, through boots that came before it, from one that is still here.
  [[nodiscard]] bool continues_held(const Manifest::Entry& entry) const {
    std::uint64_t first = entry.first;
    for (const Manifest::Entry& earlier :
         std::span(manifest_.entries().data(), &entry) | std::views::reverse) {
      if (earlier.last + 1 != first) continue;
      if (find(earlier.boot) != nullptr) return true;
      first = earlier.first;
    }
    return false;
  }

  void find_deleted() {
    const std::vector<Manifest::Entry>& entries = manifest_.entries();
    const auto is_held = [&](const Manifest::Entry& entry) { return find(entry.boot) != nullptr; };
    for (auto entry = entries.begin(); entry != entries.end() && !is_held(*entry); ++entry) {
      deleted_.insert(entry->boot);
    }
    // A board that was away sends its last boot only when it is back.
    const std::optional<WallTime> oldest = lives_.empty() ? std::nullopt : lives_.front().latest;
    const std::int64_t oldest_ms = oldest.value_or(WallTime()).time_since_epoch() / 1ms;
    for (const Manifest::Entry& entry : entries) {
      const bool is_older = entry.unix_ms > 0 && entry.unix_ms <= oldest_ms &&
                            entry.first - 1 <= deleted_up_to_ && !is_held(entry);
      if (is_older) deleted_.insert(entry.boot);
      if (deleted_.contains(entry.boot)) deleted_up_to_ = std::max(deleted_up_to_, entry.last);
    }
    // Boots that a robot sent again, after a loss in the archive, can be listed after later ones.
    const Manifest::Entry* older =
        lives_.empty() ? nullptr : manifest_.find(lives_.front().parent.value_or(BootId{}));
    if (older != nullptr && continues_held(*older)) return;
    while (older != nullptr && !is_held(*older) && deleted_.insert(older->boot).second) {
      const auto before = std::ranges::find(entries, older->first - 1, &Manifest::Entry::last);
      older = before != entries.end() ? &*before : nullptr;
    }
  }

  // Nothing in a log shows that its last segments are gone, but an archive lists what it took.
  void check_manifest() {
    find_deleted();
    Segment* before = nullptr;
    for (const Manifest::Entry& entry : manifest_.entries()) {
      expect(entry.boot, entry.last, entry.records, entry.ticks_run);
      Life* held = find(entry.boot);
      if (held != nullptr) before = &held->segments.back();
      if (before == nullptr || !before->missing_after.empty() || deleted_.contains(entry.boot))
        continue;
      const std::uint64_t first = held != nullptr ? before->number + 1 : entry.first;
      if (first > entry.last) continue;
      std::string missing =
          fmt::format("segments {} to {} of boot {:016x} were archived, and are missing", first,
                      entry.last, static_cast<std::uint64_t>(entry.boot));
      if (held == nullptr && lacks_time(entry) && entry.first - 1 <= deleted_up_to_) {
        before->doubt =
            missing + ", unless they were the oldest: the manifest has no time for them";
      } else {
        before->missing_after = std::move(missing);
      }
    }
  }

  void check_mark(const Extent& mark) {
    Life* held = find(BootId{mark.boot()});
    // One that was copied into an archive outlasts its boot there.
    if (held == nullptr && !manifest_.entries().empty()) return;
    Segment& last = (held != nullptr ? *held : lives_.back()).segments.back();
    const Tick noted = last.least_ticks_run;
    expect(BootId{mark.boot()}, mark.segment(), mark.records(), mark.ticks_run());
    last.ends_at_mark = &last == &lives_.back().segments.back() && last.least_ticks_run > noted;
    if (last.missing_after.empty()) {
      last.missing_after = segments_missing(last.number, mark.segment() + 1);
    }
  }

  void check_start(Life& before, const Life& life) {
    if (std::string missing = missing_before(before, life); !missing.empty()) {
      before.segments.back().missing_after = std::move(missing);
    }
    const Extent seen = life.recap.value_or(Recap()).previous_extent();
    // One that began on a restored copy of a running boot saw only a part of it.
    const bool saw_all =
        expect(BootId{seen.boot()}, seen.segment(), seen.records(), seen.ticks_run());
    const Life* parent = life.parent ? find(life.parent) : &before;
    if (saw_all && parent != nullptr && life.first() == parent->last() + 1 &&
        !is_open_copy(parent->segments.back().name)) {
      closed_.insert(parent->id());
    }
  }

  // What came before it was deleted on purpose, unless a boot with lower numbers came before that.
  // Then only the wall clock has put this one first. A manifest would show such a gap.
  void check_oldest(Life& oldest) {
    const auto lower = std::ranges::find_if(
        lives_, [&](const Life& life) { return life.last() + 1 < oldest.first(); });
    if (lower == lives_.end() || manifest_.find(oldest.id()) != nullptr) return;
    oldest.segments.front().doubt = fmt::format(
        "segment {} is missing, unless it was the oldest: only the wall clock puts boot {:016x} "
        "after it",
        oldest.first() - 1, static_cast<std::uint64_t>(lower->id()));
  }

  [[nodiscard]] std::string missing_before(const Life& before, const Life& life) const {
    if (const Life* parent = find(life.parent)) {
      return segments_missing(parent->last(), life.first());
    }
    if (life.parent && (life.parent == lives_.front().parent || deleted_.contains(*life.parent))) {
      return {};
    }
    // A boot that left nothing may have followed any that ends just before it.
    if (!life.recap && numbers_.contains(life.first() - 1)) return {};
    if (life.first() > before.last() + 1) return segments_missing(before.last(), life.first());
    if (life.first() > 1 && life.first() <= before.last()) {
      return fmt::format("segments 1 to {} of the robot's next disk are missing", life.first() - 1);
    }
    if (!life.parent) return {};
    return fmt::format("boot {:016x} is missing", static_cast<std::uint64_t>(*life.parent));
  }

  [[nodiscard]] Sequel sequel_of(const Life& life) const {
    const Segment& last = life.segments.back();
    if (closed_.contains(life.id())) return Sequel::kNone;
    if (!last.missing_after.empty()) return Sequel::kMissing;
    // What a robot has sent may not be all that it wrote.
    if (!sent_.contains(last.boot)) return Sequel::kNone;
    return &life != &lives_.back() ? Sequel::kNeverCame : Sequel::kElsewhere;
  }

  std::vector<Life> lives_;
  const Manifest& manifest_;
  std::optional<Extent> mark_;
  std::set<BootId> sent_;
  std::map<BootId, Life*> by_id_;
  std::set<std::uint64_t> numbers_;
  std::set<BootId> deleted_;         // Archived, and older than the oldest that is left.
  std::uint64_t deleted_up_to_ = 0;  // After a restore, a boot goes on from any of their segments.
  std::set<BootId> closed_;  // The next boot is here, and began where this one's segments end.
};

// Those whose last segment here came from the robot: it was not copied by hand, or written here
// after a restore. This looks in the reverse of the order in which an archive writes.
std::set<BootId> sent_boots(io::Disk& disk, std::span<const Life> lives) {
  std::set<BootId> sent;
  for (const Life& life : lives) {
    const Segment& last = life.segments.back();
    if (is_open_copy(last.name) || disk.size_of(sent_name(last)).value_or(std::nullopt))
      sent.insert(life.id());
  }
  const Result<Manifest> manifest = Manifest::read(disk);
  for (const Life& life : lives) {
    if (!manifest || (manifest->lists(life.segments.back()) && !manifest->find(life.id())->found)) {
      sent.insert(life.id());
    }
  }
  return sent;
}

// An open copy that has outlasted its sealed segment may go further than the next boot saw, and no
// manifest says how far.
void note_open_copies(io::Disk& disk, Segment& segment) {
  for (const io::FileInfo& file : segment.copies) {
    if (!is_open_copy(file.name)) continue;
    const Extent reach = read_reach(disk, {file.name, segment.number, segment.boot, file.bytes});
    expect_of(segment, reach.records(), reach.ticks_run());
  }
}

// In a joined log, only what one of the folders shows to be missing is lost. Between the end of an
// old copy and the start of a pruned folder, records were deleted on purpose.
void heed_folders(std::vector<Segment>& joined, std::span<const std::vector<Segment>> folders) {
  std::map<std::pair<BootId, std::uint64_t>, std::size_t> places;
  for (std::size_t i = 0; i < joined.size(); ++i) places[{joined[i].boot, joined[i].number}] = i;
  std::vector<Segment> shown(joined.size());  // What the folders say of each.
  std::vector<bool> spanned(joined.size());   // One folder reaches from it to the next.
  for (const std::vector<Segment>& folder : folders) {
    std::size_t first = joined.size();
    std::size_t last = 0;
    for (const Segment& own : folder) {
      const auto place = places.find({own.boot, own.number});
      if (place == places.end()) continue;
      const std::size_t i = place->second;
      first = std::min(first, i);
      last = std::max(last, i);
      expect_of(shown[i], own.least_records, own.least_ticks_run);
      if (!own.missing_after.empty()) shown[i].missing_after = own.missing_after;
    }
    for (std::size_t i = first; i < last; ++i) spanned[i] = true;
    // Another folder may have only the start of what this one has lost at its end.
    if (first > last || folder.back().missing_after.empty()) continue;
    for (std::size_t i = last; i + 1 < joined.size(); ++i) spanned[i] = true;
  }
  for (std::size_t i = 0; i < joined.size(); ++i) {
    Segment& segment = joined[i];
    const bool ends_there = expect_of(segment, shown[i].least_records, shown[i].least_ticks_run);
    if (i + 1 == joined.size()) {
      if (!segment.missing_after.empty() || shown[i].missing_after.empty()) continue;
      segment.missing_after = shown[i].missing_after;
      segment.sequel = Sequel::kMissing;
    } else if (!spanned[i]) {
      joined[i + 1].begins_folder = true;
      segment.least_records = shown[i].least_records;
      segment.least_ticks_run = shown[i].least_ticks_run;
      const bool has_gap = !std::exchange(segment.missing_after, {}).empty() || !ends_there;
      if (!has_gap || segment.sequel == Sequel::kNext) continue;  // A reader finds one in a boot.
      segment.sequel = Sequel::kElsewhere;
      segment.doubt = fmt::format("no folder has what came just after {}", segment.name);
    }
  }
}

Result<std::vector<Segment>> list_once(io::Disk& disk) {
  std::vector<std::vector<Segment>> folders;
  for (const auto& part : parts_of(disk)) folders.push_back(TRY(list_history(*part)));
  // An archive lists a segment only once it has it, so the manifest is read first. So is the mark.
  const bool is_restoring = disk.size_of(kRestoringName).value_or(std::nullopt).has_value();
  const std::optional<Extent> mark = read_mark(disk);
  const Result<Manifest> manifest = Manifest::read(disk);
  const Manifest none;
  std::vector<Life> lives = trace_lives(disk, TRY(list_segments(disk)));
  for (Life& life : lives) note_open_copies(disk, life.segments.back());
  std::set<BootId> sent = sent_boots(disk, lives);
  std::vector<Segment> history =
      Survey(std::move(lives), manifest ? *manifest : none, mark, std::move(sent)).history();
  if (!manifest && !history.empty()) {
    history.back().missing_after = "later segments may be missing: " + manifest.error().message;
    history.back().sequel = Sequel::kMissing;
  }
  if (is_restoring && !history.empty())
    history.front().doubt = "older records may have yet to come from the bucket";
  if (!folders.empty()) heed_folders(history, folders);
  return history;
}

std::vector<std::string> gaps_of(std::span<const Segment> history) {
  std::vector<std::string> gaps;
  for (const Segment& segment : history) {
    if (!segment.missing_after.empty()) gaps.push_back(segment.missing_after);
  }
  return gaps;
}

}  // namespace

// A listing takes time, and may miss a file that comes or goes meanwhile. A true gap stays.
Result<std::vector<Segment>> list_history(io::Disk& disk) {
  std::vector<std::string> last_gaps;
  for (int listings = 1;; ++listings) {
    std::vector<Segment> history = TRY(list_once(disk));
    std::vector<std::string> gaps = gaps_of(history);
    if (gaps.empty() || gaps == last_gaps || listings == kMostListings) return history;
    last_gaps = std::move(gaps);
  }
}

std::optional<Damage> find_total_loss(io::Disk& disk) {
  // Each is written only after a segment, so these are looked for first.
  const auto has = [&](const char* name) { return disk.size_of(name).value_or(std::nullopt); };
  if (!has(kManifestName) && !has(kMarkName) && !has(kRestoringName)) return std::nullopt;
  const Result<std::vector<Segment>> segments = list_segments(disk);
  if (!segments || !segments->empty()) return std::nullopt;
  if (has(kRestoringName))
    return Damage{"this folder", "its logs have yet to come from the bucket", true};
  return Damage{"this folder",
                "it has none of its segments left; if that was meant, delete the folder", true};
}

std::vector<BootId> unfollowed_boots(std::span<const Segment> history) {
  std::set<BootId> met;
  for (const Segment& segment : history) met.insert(segment.follows.begin(), segment.follows.end());
  std::vector<BootId> boots;
  for (const Segment& segment : history) {
    if (met.insert(segment.boot).second) boots.push_back(segment.boot);
  }
  return boots;
}

}  // namespace leash::log
