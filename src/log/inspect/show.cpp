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
    if (!record.has_anchor()) print(time, record.tick(), describe(record, boot()));
  }

  void on_dated_row(When time, const Row& row) override {
    if (row.confirmed || std::exchange(in_doubt_, true)) return;
    print(time, row.tick,
          "the ticks from here to the next record, if there is one, are unconfirmed");
  }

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
  if (const std::vector<Segment> segments = TRY(list_history(disk)); !segments.empty()) {
    const Ending ending = read_ending(disk, segments.back());
    if (const When zero = ending.tick_zero) {
      printer.set_window({.from = *zero + ending.tick * kTickPeriod - kFollowFromBefore});
    }
    TRY(reader.read({&segments.back(), 1}));
  }
  printer.set_window({});
  while (out.flush() && wait()) TRY(reader.read_on());
  return printer.findings();
}

}  // namespace leash::log
