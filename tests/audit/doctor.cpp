#include "audit/doctor.h"

#include "io/disk/posix_disk.h"
#include "lab/audit/audit.h"
#include "lab/records/folder.h"
#include "lab/records/writer.h"
#include "lab/report/conclude.h"
#include "lab/sim/simulate.h"
#include "log/read/reader.h"
#include "log/writer.h"
#include "rig/quick_pool.h"

namespace leash::audit {

namespace fs = std::filesystem;
Doctor::Doctor(const std::string& more, const std::string& base, const std::string& robots_keys,
               int seed)
    : scenario("seed = " + std::to_string(seed) + "\nwarmup_s = 1\nduration_s = 7" +
               leash::rig::quick_pool() + R"(
[[robots]]
count = 2
base = ")" + base +
               "\"\n" + robots_keys + R"(
[[faults]]
at_s = 3
for_s = 2
kind = "pause"
target = "pool"
[limits]
)" + more) {
  or_throw(sim::simulate(or_throw(lab::parse_scenario(scenario)), dir()));
  const records::Reader reader = or_throw(records::Reader::open({dir()}));
  host = reader.hosts().at(0);
  for (const char* name : {kRobot, "pickers:1"}) robots[name] = or_throw(reader.read(name));
}

void Doctor::save() { save_to(dir(), true, true); }

void Doctor::save_split(const fs::path& other) {
  save_to(dir(), true, false);
  save_to(other, false, true);
}

void Doctor::save_to(const fs::path& folder, bool robots_side, bool pool_side) {
  fs::remove_all(records::records_folder(folder));
  fs::create_directories(records::records_folder(folder));
  or_throw(records::write_text(records::scenario_file(folder), scenario));
  auto writer = or_throw(records::Writer::open(folder, "all", records::Buffering::kByRobot));
  for (const auto& entry : robots) {
    const auto write = [&](const auto&... lists) {
      (std::ranges::for_each(lists, [&](auto& record) { writer.write(entry.first, record); }), ...);
    };
    const records::RobotRecords& all = entry.second;
    if (robots_side) write(all.motors, all.renewals, all.trips, all.frames);
    if (pool_side) write(all.work, all.answers, all.plans, all.commands, all.takeovers);
  }
  const auto write_own = [&](const auto& record) {
    if (record.node.starts_with("pickers") ? robots_side : pool_side) writer.write(record);
  };
  std::ranges::for_each(host.lives, write_own);
  std::ranges::for_each(host.faults, write_own);
  std::ranges::for_each(host.usage, write_own);
  for (const records::Order& order : host.orders) {
    if (pool_side) writer.write(order);
  }
  // On the pool's machine when the two are apart, where it can excuse no robot.
  for (const records::HoldUp& hold_up : host.hold_ups) {
    if (pool_side) writer.write(hold_up);
  }
  or_throw(writer.flush());
  or_throw(records::seal_folder(folder));
}

Report Doctor::audit() {
  save();
  return or_throw(audit_run({dir()}));
}

void Doctor::change_log(const std::function<void(log::Record&)>& change) const {
  struct Batches final : log::Visitor {
    void on_record(const log::Record& record) override { *all.back().add_records() = record; }
    void on_ticks_run(Tick ticks_run) override {
      all.back().set_ticks_run(ticks_run);
      all.emplace_back();
    }
    std::vector<log::Batch> all{1};
  } batches;
  const fs::path folder = records::log_folder(dir(), kRobot, 0);
  or_throw(log::Reader(*or_throw(io::open_disk(folder)), batches).read_on());
  batches.all.pop_back();
  fs::remove_all(folder);
  const auto disk = or_throw(io::make_disk(folder));
  log::Writer writer(*disk);
  for (log::Batch& batch : batches.all) {
    if (batch.records().empty()) continue;
    std::ranges::for_each(*batch.mutable_records(), change);
    or_throw(writer.append(batch));
  }
}

std::vector<records::Motor>::iterator Doctor::first(records::Source source, Duration from) {
  const auto found = std::ranges::find_if(
      robot().motors, [&](const auto& row) { return row.source == source && row.at >= from; });
  if (found == robot().motors.end()) throw std::runtime_error("there is no such row");
  return found;
}

testing::AssertionResult breaks(const Report& report, Promise promise, std::string_view words) {
  const auto says = [&](const Finding& finding) {
    return finding.sentence.find(words) != words.npos;
  };
  if (report.broken_promises > 0 &&
      std::ranges::any_of(report.verdict.broken[promise].first, says)) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << report::to_text({report});
}

}  // namespace leash::audit
