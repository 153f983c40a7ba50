#include "base/try.h"
#include "log/inspect/dated.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"

namespace leash::log {
namespace {

class Verifier final : public DatedVisitor {
 public:
  Verifier(io::Disk& disk, std::ostream& out) : DatedVisitor(disk), out_(out) {}

  void sum_up_boot() {
    const bool goes_on = sums_.to > window().to;
    if (sums_.records + sums_.confirmed == 0) return void(sums_ = {});
    if (sums_.from) sums_.from = std::max(*sums_.from, window().from);
    if (goes_on) sums_.to = window().to;
    out_ << fmt::format(
        "{}\n  from {} to {}\n  {} records; {} plans drove {} of {} confirmed ticks\n", sums_.title,
        local_text(sums_.from), local_text(sums_.to), sums_.records, sums_.plans, sums_.driven,
        sums_.confirmed);
    if (sums_.cut_short && !goes_on) {
      out_ << "  how it went on is not in this folder\n";
    } else if (!sums_.ended && !goes_on) {
      out_ << fmt::format(
          "  no clean exit, so what came next is not known. Its last plans could have moved it "
          "for {} more ticks\n",
          sums_.unconfirmed);
      if (!sums_.end_was_noted) out_ << "  " << kUnnotedEnd << '\n';
    }
    sums_ = {};
  }

 private:
  struct Sums {
    std::string title;
    When from;
    When to;
    std::uint64_t records = 0;
    std::uint64_t plans = 0;
    Tick confirmed = 0;
    Tick driven = 0;
    Tick unconfirmed = 0;
    Tick last_tick = -1;
    bool ended = false;
    bool cut_short = false;
    bool end_was_noted = false;
  };

  void on_any_record(const Record& record) override {
    if (record.has_boot()) {
      sum_up_boot();
      sums_.title = describe(record, boot());
      sums_.end_was_noted = end_was_noted();
    }
    sums_.ended |= record.has_end();
  }

  void on_dated_record(When /*time*/, const Record& record) override {
    ++sums_.records;
    sums_.plans += record.has_started() ? 1 : 0;
  }

  void on_batch(Tick ticks_run) override {
    sums_.cut_short = false;
    sums_.to = time_of(ticks_run);
    if (!sums_.from) sums_.from = sums_.to;
  }

  void on_dated_row(When /*time*/, const Row& row) override {
    if (std::exchange(sums_.last_tick, row.tick) == row.tick) return;
    if (row.confirmed) sums_.unconfirmed = 0;  // Only those at the end count.
    ++(row.confirmed ? sums_.confirmed : sums_.unconfirmed);
    sums_.driven += row.confirmed && row.source == Source::kPlan ? 1 : 0;
  }

  void on_torn_tail(const std::string& segment, std::uint64_t bytes) override {
    out_ << describe_torn_tail(segment, bytes) << '\n';
  }

  void on_cut_short() override { sums_.cut_short = true; }

  void on_deleted(const std::string& segment) override { tell(describe_deletion(segment)); }

  void tell(const std::string& finding) override { out_ << finding << '\n'; }

  std::ostream& out_;
  Sums sums_;
};

}  // namespace

Result<Findings> verify(io::Disk& disk, std::ostream& out, Window window) {
  Verifier verifier(disk, out);
  Findings findings = TRY(verifier.replay_window(window));
  verifier.sum_up_boot();
  return findings;
}

}  // namespace leash::log
