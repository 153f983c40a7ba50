#include <fmt/compile.h>

#include "base/csv.h"
#include "log/inspect/dated.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

class CsvExport final : public DatedVisitor {
 public:
  CsvExport(io::Disk& disk, std::ostream& out) : DatedVisitor(disk), out_(out) {}

 private:
  using Credit = std::pair<std::uint64_t, std::optional<std::uint64_t>>;  // Boot and schedule.

  // Most cells are the last row's, and formatting them again took most of an export's time.
  void on_dated_row(When time, const Row& row) override {
    const Schedule* plan = row.schedule;
    const Credit credit(boot().id(), plan != nullptr ? std::optional(plan->id()) : std::nullopt);
    if (std::exchange(credited_, credit) != credit) {
      boot_cells_ = fmt::format(FMT_COMPILE("{},{:016x}"), csv_text(boot().robot()), boot().id());
      credit_cells_ = plan == nullptr
                          ? ",,,,"
                          : fmt::format(FMT_COMPILE("{},{},{},{},{}"), plan->frame(),
                                        csv_text(plan->model_version()), csv_text(plan->server()),
                                        csv_text(plan->relay()), plan->epoch());
      last_cells_ = (plan == nullptr ? "" : csv_text(plan->person())) + ',' + csv_text(site());
    }
    line_.clear();
    if (time) {
      const WallTime second = std::chrono::floor<std::chrono::seconds>(*time);
      if (std::exchange(second_, second) != second) {
        second_text_ = utc_text(second);
        second_text_.resize(second_text_.rfind('.'));
      }
      fmt::format_to(fmt::appender(line_), FMT_COMPILE("{}.{:03}Z"), second_text_,
                     (*time - second) / 1ms);
    }
    fmt::format_to(fmt::appender(line_), FMT_COMPILE(",{},{},{},{},{},{},{:d},{}\n"), boot_cells_,
                   row.tick, csv_micro(row.command.linear_um_s),
                   csv_micro(row.command.angular_urad_s), name(row.source), credit_cells_,
                   row.confirmed, last_cells_);
    out_.write(line_.data(), std::ssize(line_));
  }

  std::ostream& out_;
  fmt::memory_buffer line_;
  When second_;
  std::string second_text_;
  std::optional<Credit> credited_;
  std::string boot_cells_;
  std::string credit_cells_;
  std::string last_cells_;
};

}  // namespace

Result<Findings> export_csv(io::Disk& disk, Window window, std::ostream& out) {
  return CsvExport(disk, out).replay_window(window);
}

}  // namespace leash::log
