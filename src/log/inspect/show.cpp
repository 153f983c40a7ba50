#include "base/try.h"
#include "log/inspect/dated.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"

namespace leash::log {
namespace {

constexpr Duration kFollowFromBefore = 10s;

class Printer final : public DatedVisitor {
 public:
  Printer(io::Disk& disk, std::ostream& out) : DatedVisitor(disk), out_(out) {}
  using DatedVisitor::set_window;

 private:
  void on_dated_record(When time, const Record& record) override {
    in_doubt_ = false;
    if (record.has_unlisted_since()) {
      print(time, record.tick(),
            fmt::format("records like the next were left out from tick {}, as the disk was out",
                        record.unlisted_since()));
    }
    if (!record.has_anchor() && !record.has_track())
      print(time, record.tick(), describe(record, boot()));
  }

  void on_dated_row(When time, const Row& row) override {
    if (row.confirmed || std::exchange(in_doubt_, true)) return;
    print(time, row.tick,
          "the ticks from here to the next record, if there is one, are unconfirmed");
  }

  [[nodiscard]] bool needs(Record::BodyCase kind) const override { return kind != Record::kTrack; }

  void print(When time, Tick tick, std::string_view what) {
    out_ << fmt::format("{}  tick {:<7} {}\n", local_text(time), tick, what);
  }

  void tell(const std::string& finding) override { out_ << finding << '\n'; }

  std::ostream& out_;
  bool in_doubt_ = false;
};

}  // namespace

Result<Findings> show(io::Disk& disk, Window window, std::ostream& out) {
  return Printer(disk, out).replay_window(window);
}

Result<Findings> follow(io::Disk& disk, const std::function<bool()>& wait, std::ostream& out) {
  Printer printer(disk, out);
  Reader reader(disk, printer);
  const std::vector<Segment> history = TRY(list_history(disk));
  std::size_t skipped = history.size();
  // Just after a seal, the last seconds are in more than one segment.
  for (std::optional<Tick> from; skipped > 0 && history[skipped - 1].boot == history.back().boot;) {
    const Segment& segment = history[--skipped];
    if (const Ending ending = from ? Ending() : read_ending(disk, segment); ending.tick_zero) {
      from = ending.tick - kFollowFromBefore / kTickPeriod;
      printer.set_window({.from = *ending.tick_zero + *from * kTickPeriod});
    }
    if (from && read_opening(disk, segment).tick <= from) break;
  }
  TRY(reader.read_on(history, skipped));
  printer.set_window({});
  for (bool listed = true; out.flush() && wait();) {
    // A robot makes its folder again if that is taken away.
    const Result<std::vector<Segment>> now = list_history(disk);
    if (std::exchange(listed, now.has_value()) && !now) out << now.error().message << "; waiting\n";
    if (now) TRY(reader.read_on(*now));
  }
  return printer.findings();
}

}  // namespace leash::log
