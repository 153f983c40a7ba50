#include <fmt/ostream.h>

#include "base/csv.h"
#include "log/inspect/dated.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

class StopsExport final : public DatedVisitor {
 public:
  StopsExport(io::Disk& disk, std::ostream& out) : DatedVisitor(disk), out_(out) {}

 private:
  void on_dated_record(When /*time*/, const Record& record) override {
    if (!record.has_stop()) return;
    const TimedStop& stop = record.stop();
    // A record's own tick is known to be in range, and this one is not.
    const When began =
        time_of(std::clamp<Tick>(stop.lease_end_tick(), 0, std::max<Tick>(record.tick(), 0)));
    fmt::print(out_, "{},{},{:016x},{},{:.3f},{:.3f},{},{},{:d}\n", began ? utc_text(*began) : "",
               csv_text(boot().robot()), boot().id(), stop.lease_end_tick(),
               stop.from_linear_um_s() / 1e6, stop.from_angular_urad_s() / 1e6, stop.took_ms(),
               stop.braking_ms(), stop.too_slow());
  }

  std::ostream& out_;
};

}  // namespace

Result<Findings> export_stops(io::Disk& disk, Window window, std::ostream& out, bool header) {
  if (header) out << "time,robot,boot,tick,from_v,from_w,took_ms,braking_ms,too_slow\n";
  return StopsExport(disk, out).replay_window(window);
}

}  // namespace leash::log
