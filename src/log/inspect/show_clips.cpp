#include <fmt/ostream.h>

#include "base/try.h"
#include "log/images/clips.h"
#include "log/images/images.h"
#include "log/inspect/dated.h"
#include "log/inspect/kept.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"

namespace leash::log {
namespace {

// A robot with no frame for so long calls its camera silent. Anchors are far nearer than this too.
constexpr Duration kSlack = 1s;

struct ClipSummary {
  void add(const Image& image) {
    is_whole |= image.ends_file();
    if (!image.has_unix_us()) return;
    const WallTime time{Duration(image.unix_us())};
    all = {std::min(all.from, time), std::max(all.to, time)};
    if (image.frame() == 0) {
      incidents.emplace_back(time, image.incident());
      due = image.begins_recording() ? due.value_or(time) : time + kClipAfter;
      return;
    }
    times.push_back(time);
  }

  // An incident's first frames may follow those of a recording that has just begun.
  void finish() {
    std::ranges::sort(times);
    for (const WallTime time : std::exchange(times, {})) {
      if (frames++ == 0) first = last = time;
      longest_gap = std::max<Duration>(longest_gap, time - std::exchange(last, time));
    }
  }

  Window all{WallTime::max(), WallTime::min()};
  std::vector<WallTime> times;
  When due;  // Its last incident calls for the frames until then.
  WallTime first;
  WallTime last;
  Duration longest_gap{};
  std::uint64_t frames = 0;
  std::vector<std::pair<WallTime, std::string>> incidents;
  bool is_whole = false;
  Result<std::uint64_t> torn_bytes;
};

// A clip may take several files, whose numbers follow each other.
class ClipChains {
 public:
  // In order of number.
  void add(const ClipFile& file, const ClipSummary& clip) {
    Link& link = links_[{file.boot, file.number}];
    if (const Link* before = find(file, -1)) link.due = before->due;
    if (clip.due) link.due = clip.due;
    if (clip.frames > 0) link.first_frame = std::min(link.first_frame, clip.first);
  }

  // A line, or none.
  [[nodiscard]] std::string what_lacks(const ClipFile& file, const ClipSummary& clip) const {
    if (!clip.is_whole) return "  it is still being written, or was cut short\n";
    const When due = find(file, 0)->due;
    if (!due) return "  its clip's start is not here\n";
    const WallTime end = *due;
    const Link* next = find(file, 1);
    if (clip.frames == 0 || clip.last + kSlack >= end) return "";
    if (next != nullptr && next->first_frame <= end) return "";
    return fmt::format("  its clip was cut short by {:.1f} s, or the rest is not here\n",
                       to_seconds(end - clip.last));
  }

 private:
  struct Link {
    When due;  // By the last incident so far.
    WallTime first_frame = WallTime::max();
  };

  [[nodiscard]] const Link* find(const ClipFile& file, int offset) const {
    const auto link = links_.find({file.boot, file.number + offset});
    return link == links_.end() ? nullptr : &link->second;
  }

  std::map<std::pair<BootId, std::uint64_t>, Link> links_;
};

class MarkFinder final : public DatedVisitor {
 public:
  using DatedVisitor::DatedVisitor;

  struct Found {
    BootId boot;
    std::string note;
    std::string words;
  };
  std::multimap<WallTime, Found> marks;

  // Forgets the one mark, if any, that this incident of a clip stands for.
  void strike(BootId boot, WallTime time, const std::string& incident) {
    if (!struck_.emplace(boot, time, incident).second) return;  // In a second copy.
    auto nearest = marks.end();
    const auto distance = [&](auto mark) { return std::chrono::abs(mark->first - time); };
    for (auto mark = marks.lower_bound(time - kSlack); mark != marks.upper_bound(time + kSlack);
         ++mark) {
      if (mark->second.boot != boot || incident != incident_of_mark(mark->second.note)) continue;
      if (nearest == marks.end() || distance(mark) < distance(nearest)) nearest = mark;
    }
    if (nearest != marks.end()) marks.erase(nearest);
  }

 private:
  [[nodiscard]] bool needs(Record::BodyCase kind) const override { return kind == Record::kMarked; }

  void on_dated_record(When time, const Record& record) override {
    if (record.has_marked() && time) {
      marks.emplace(*time,
                    Found{BootId{boot().id()}, record.marked().note(), describe(record, boot())});
    }
  }

  std::set<std::tuple<BootId, WallTime, std::string>> struck_;
};

}  // namespace

Result<Findings> show_clips(io::Disk& disk, const std::string& label, Window window,
                            std::ostream& out) {
  Findings findings;
  Owners owners = TRY(Owners::make(disk));
  const auto shown = [&](const std::string& name) {
    return printable(name.empty() ? label : name);
  };
  MarkFinder unfilmed(disk);
  // Otherwise a list of a few files would read months of records.
  if (window.from != WallTime::min()) {
    findings = TRY(unfilmed.replay_what_is_in(window));
  } else if (const std::optional<Damage> loss = find_total_loss(disk)) {
    findings.damage.push_back(describe(*loss));
  }
  for (const auto& kind : {findings.damage, findings.unknown}) {
    for (const std::string& what : kind) fmt::print(out, "{}: {}\n", printable(label), what);
  }
  std::vector<std::pair<ClipFile, ClipSummary>> clips;
  ClipChains chains;
  for (const ClipFile& file : TRY(list_clips(disk))) {
    if (!file.may_overlap(window.from, window.to)) continue;
    ClipSummary& clip = clips.emplace_back(file, ClipSummary()).second;
    clip.torn_bytes =
        scan_images(disk, file.name, [&](const Image& image, std::uint64_t) { clip.add(image); });
    clip.finish();
    chains.add(file, clip);
    for (const auto& [time, what] : clip.incidents) unfilmed.strike(file.boot, time, what);
  }
  for (const auto& [file, clip] : clips) {
    const Result<std::uint64_t>& torn = clip.torn_bytes;
    if (torn == 0U && !window.overlaps(clip.all)) continue;
    fmt::print(out, "{}: {}\n", shown(owner_of(disk, file, owners)), file.name);
    for (const auto& [time, what] : clip.incidents)
      fmt::print(out, "  {}  {}\n", local_text(time), printable(what));
    if (clip.frames > 0) {
      fmt::print(out, "  {} frames from {} to {}, at most {} ms apart\n", clip.frames,
                 local_text(clip.first), local_text(clip.last), clip.longest_gap / 1ms);
    } else {
      out << "  no frames\n";
    }
    out << chains.what_lacks(file, clip);
    if (!torn) {
      fmt::print(out, "  {}\n", findings.damage.emplace_back(torn.error().message));
    } else if (*torn > 0) {
      fmt::print(out, "  {}\n",
                 findings.unknown.emplace_back(describe_torn_tail(file.name, *torn)));
    }
  }
  for (const auto& [time, mark] : unfilmed.marks) {
    fmt::print(out, "{}: no clip here of\n  {}  {}\n", shown(owners.of(mark.boot)),
               local_text(time), mark.words);
  }
  if (const std::optional<std::uint64_t> bytes = TRY(disk.size_of(kIncomingClip))) {
    fmt::print(out,
               "{}: {} kB of a further clip have come; the robot sends the rest while it runs\n",
               printable(label), *bytes / 1000);
  }
  return findings;
}

}  // namespace leash::log
