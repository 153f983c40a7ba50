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

struct ClipSummary {
  void add(const Image& image) {
    is_whole |= image.ends_file();
    if (!image.has_unix_us()) return;
    const WallTime time{Duration(image.unix_us())};
    all = {std::min(all.from, time), std::max(all.to, time)};
    if (image.frame() == 0) {
      incidents += fmt::format("  {}  {}\n", local_text(time), printable(image.incident()));
      return;
    }
    if (frames++ == 0) first = last = time;
    longest_gap = std::max<Duration>(longest_gap, time - std::exchange(last, time));
  }

  Window all{WallTime::max(), WallTime::min()};
  WallTime first;
  WallTime last;
  Duration longest_gap{};
  std::uint64_t frames = 0;
  std::string incidents;
  bool is_whole = false;
};

class MarkFinder final : public DatedVisitor {
 public:
  using DatedVisitor::DatedVisitor;

  struct Found {
    BootId boot;
    std::string words;
  };
  std::multimap<WallTime, Found> marks;

 private:
  void on_dated_record(When time, const Record& record) override {
    if (record.has_marked() && time) {
      marks.emplace(*time, Found{BootId{boot().id()}, describe(record, boot())});
    }
  }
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
  if (window.from != WallTime::min()) TRY(unfilmed.replay_window(window));
  for (const ClipFile& file : TRY(list_clips(disk))) {
    if (!file.may_overlap(window.from, window.to)) continue;
    ClipSummary clip;
    const Result<> intact =
        scan_images(disk, file.name, [&](const Image& image, std::uint64_t) { clip.add(image); });
    std::erase_if(unfilmed.marks, [&](const auto& mark) {
      return clip.all.overlaps({mark.first - 1s, mark.first + 1s});
    });
    if (intact && !window.overlaps(clip.all)) continue;
    fmt::print(out, "{}: {}\n{}", shown(owner_of(disk, file, owners)), file.name, clip.incidents);
    if (clip.frames > 0) {
      fmt::print(out, "  {} frames from {} to {}, at most {} ms apart\n", clip.frames,
                 local_text(clip.first), local_text(clip.last), clip.longest_gap / 1ms);
    } else {
      out << "  no frames\n";
    }
    if (!clip.is_whole) out << "  it is still being written, or was cut short\n";
    if (!intact) fmt::print(out, "  {}\n", findings.damage.emplace_back(intact.error().message));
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
