#include <fmt/compile.h>

#include "base/csv.h"
#include "log/inspect/dated.h"
#include "log/inspect/inspect.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

class CsvExport final : public DatedVisitor {
 public:
  CsvExport(io::Disk& disk, std::ostream& out) : DatedVisitor(disk), out_(out) {
    out_ << "time,robot,boot,tick,v,w,source,frame,model_version,server,relay,epoch,confirmed\n";
  }

 private:
  static std::string credit_cells(const Schedule* plan) {
    if (plan == nullptr) return ",,,,";
    return fmt::format(FMT_COMPILE("{},{},{},{},{}"), plan->frame(),
                       csv_text(plan->model_version()), csv_text(plan->server()),
                       csv_text(plan->relay()), plan->epoch());
  }

  void on_dated_row(When time, const Row& row) override {
    out_ << fmt::format(FMT_COMPILE("{},{},{:016x},{},{},{},{},{},{:d}\n"),
                        time ? utc_text(*time) : "", csv_text(boot().robot()), boot().id(),
                        row.tick, csv_micro(row.command.linear_um_s),
                        csv_micro(row.command.angular_urad_s), name(row.source),
                        credit_cells(row.schedule), row.confirmed);
  }

  std::ostream& out_;
};

}  // namespace

Result<Findings> export_csv(io::Disk& disk, Window window, std::ostream& out) {
  CsvExport csv(disk, out);
  return csv.replay_window(window).map([&] { return csv.findings(); });
}

}  // namespace leash::log
