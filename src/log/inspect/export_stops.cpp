#include <fmt/ostream.h>

#include "base/csv.h"
#include "base/try.h"
#include "log/inspect/dated.h"
#include "log/inspect/kept.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

// A stop is logged once the wheels have rested, or the robot has given up waiting for that.
constexpr Duration kLoggedWithin = 60s;

class StopsExport final : public DatedVisitor {
 public:
  StopsExport(io::Disk& disk, Window asked, std::ostream& out)
      : DatedVisitor(disk), asked_(asked), out_(out) {}

 private:
  void on_dated_record(When /*time*/, const Record& record) override {
    if (!record.has_stop()) return;
    const TimedStop& stop = record.stop();
    // A record's own tick is known to be in range, and this one is not.
    const When began =
        time_of(std::clamp<Tick>(stop.lease_end_tick(), 0, std::max<Tick>(record.tick(), 0)));
    if (began && !asked_.overlaps({*began, *began})) return;
    fmt::print(out_, "{},{},{:016x},{},{:.3f},{:.3f},{},{},{:d},{}\n",
               began ? utc_text(*began) : "", csv_text(boot().robot()), boot().id(),
               stop.lease_end_tick(), stop.from_linear_um_s() / 1e6,
               stop.from_angular_urad_s() / 1e6, stop.took_ms(), stop.braking_ms(), stop.too_slow(),
               csv_text(site()));
  }

  [[nodiscard]] bool needs(Record::BodyCase kind) const override { return kind == Record::kStop; }

  Window asked_;
  std::ostream& out_;
};

}  // namespace

Result<Findings> export_stops(io::Disk& disk, Window window, std::ostream& out) {
  StopsExport stops(disk, window, out);
  Findings findings = TRY(stops.replay_what_is_in(with_later_records(window, kLoggedWithin)));
  if (!window.is_all()) findings.add(TRY(DatedVisitor(disk).replay_window(window)));
  return findings;
}

}  // namespace leash::log
