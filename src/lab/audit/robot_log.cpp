#include "lab/audit/robot_log.h"

#include <algorithm>

#include "base/try.h"
#include "io/disk/posix_disk.h"
#include "log/read/replay.h"

namespace leash::audit {
namespace {

class Collector final : public log::RowVisitor {
 public:
  explicit Collector(RobotLog& log) : log_(log) {}

  void on_record(const log::Record& record) override {
    if (record.has_boot()) {
      log_.boots.push_back(std::make_unique<LoggedBoot>());
      boot().id = BootId{record.boot().id()};
      if (record.boot().has_linear()) {
        boot().origin = Instant(Duration(record.boot().tick_origin_us()));
      }
    } else if (record.has_missed()) {
      boot().skipped[record.tick()] = record.tick() + record.missed().ticks();
    } else if (const log::Schedule& one = record.schedule(); one.renews()) {
      boot().renewals.emplace(one.first_tick(), FrameNumber{one.frame()}, one.from_linear_um_s(),
                              one.from_angular_urad_s());
    } else if (record.has_brake()) {
      boot().cuts.insert(record.tick());
    } else if (record.has_attached()) {
      boot().relays.emplace_back(record.tick(), record.attached().relay());
    } else if (record.has_orders()) {
      const auto holds = [](const log::Orders::Order& order) { return order.what() == "hold"; };
      boot().held.emplace_back(record.tick(), std::ranges::any_of(record.orders().orders(), holds));
    } else if (record.has_end()) {
      boot().ended = record.tick();
    }
    count_refusals(record, log_.refusals);
  }

  void on_ticks_run(Tick ticks_run) override {
    if (!log_.boots.empty()) boot().ticks_run = ticks_run;
  }

  void on_damage(const log::Damage& damage) override {
    if (damage.records_lost) log_.losses.push_back(damage.segment + ": " + damage.what);
  }

  void on_row(const log::Row& row) override {
    boot().rows.push_back({row.tick, row.command, row.schedule ? &credit(*row.schedule) : nullptr,
                           source_of(row), row.confirmed});
  }

 private:
  LoggedBoot& boot() { return *log_.boots.back(); }

  const Credit& credit(const log::Schedule& schedule) {
    const auto [found, added] = boot().credits.try_emplace(schedule.id());
    if (added) {
      found->second = {FrameNumber{schedule.frame()},
                       Instant(Duration(schedule.captured_us())),
                       Epoch{schedule.epoch()},
                       schedule.model_version(),
                       schedule.server(),
                       schedule.relay(),
                       Slowing(schedule),
                       Duration(schedule.blend_us()),
                       schedule.slowed(),
                       schedule.person()};
    }
    return found->second;
  }

  RobotLog& log_;
};

}  // namespace

std::span<const LoggedRow> LoggedBoot::at(Tick tick) const {
  const auto first = std::ranges::lower_bound(rows, tick, {}, &LoggedRow::tick);
  return {first, std::find_if(first, rows.end(), [&](auto& row) { return row.tick != tick; })};
}

const LoggedBoot* RobotLog::find(BootId boot) const {
  const auto found = std::ranges::find(boots, boot, &LoggedBoot::id);
  return found == boots.end() ? nullptr : found->get();
}

Result<RobotLog> read_log(const std::vector<std::filesystem::path>& folders) {
  RobotLog log;
  Collector collector(log);
  for (const std::filesystem::path& folder : folders) {
    const auto disk = TRY(io::open_disk(folder));
    TRY(log::replay(*disk, collector));
  }
  return log;
}

void count_refusals(const log::Record& record, std::map<std::string, std::int64_t>& by_reason) {
  for (const auto& count : record.refusals().counts()) {
    by_reason[count.reason()] += static_cast<std::int64_t>(count.plans());
  }
}

records::Source source_of(const log::Row& row) {
  if (row.source == log::Source::kPlan) return records::Source::kPlan;
  return row.source == log::Source::kBrake ? records::Source::kBrake : records::Source::kStop;
}

}  // namespace leash::audit
