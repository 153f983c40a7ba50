// A run's records as tables that any tool can read.
#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <fstream>

#include "base/csv.h"
#include "base/parallel.h"
#include "base/try.h"
#include "io/disk/descriptor.h"
#include "lab/audit/audit.h"
#include "lab/audit/robot_log.h"
#include "lab/audit/run.h"

namespace leash::audit {
namespace {

using records::Source;

enum Table : std::uint8_t {
  kMotors,
  kLog,
  kFrames,
  kAnswers,
  kPlans,
  kFaults,
  kTimer,
  kWheels,
  kCommands,
  kTakeovers,
  kOrders
};
constexpr std::array<std::pair<std::string_view, std::string_view>, 11> kTables = {{
    {"motors.csv", "robot,boot,tick,t_us,run_us,v,w,source,frame,trip,to_goal_m\n"},
    {"log.csv", "robot,boot,tick,v,w,source,frame,model_version,server,relay,epoch,confirmed\n"},
    {"frames.csv", "robot,boot,frame,t_us\n"},
    {"answers.csv", "server,robot,boot,frame,model_version,bad,steps\n"},
    {"plans.csv", "relay,robot,boot,epoch,frame\n"},
    {"faults.csv", "run_us,fault,kind,node,undone\n"},
    {"timer.csv", "host,run_us,late_us\n"},
    {"wheels.csv", "robot,t_us,run_us,v,w\n"},
    {"commands.csv", "person,robot,boot,frame,step_us,v,w\n"},
    {"takeovers.csv", "person,robot,run_us,event\n"},
    {"orders.csv", "giver,run_us,event,relay\n"},
}};
using Rows = std::array<std::string, kTables.size()>;

constexpr std::size_t kRobotsAtOnce = 128;

std::string_view text_of(std::string_view cell) { return cell; }
std::string text_of(std::integral auto cell) { return fmt::format_int(cell).str(); }

void add_row(std::string& table, const auto&... cells) {
  (table.append(text_of(cells)).push_back(','), ...);
  table.back() = '\n';
}

std::string hex(BootId boot) { return fmt::format(FMT_COMPILE("{:016x}"), fmt::underlying(boot)); }

std::string cell_if(bool known, const auto& value) { return known ? fmt::to_string(value) : ""; }

std::string_view name_of(Source source) {
  constexpr std::array<std::string_view, 4> kNames = {"stop", "plan", "brake", "watchdog"};
  return kNames[static_cast<std::size_t>(source) % kNames.size()];
}

// Like [[0.5,0],[0.6,0.1]]. A bad answer's NaN and Infinity are spelled as Python's json reads
// them.
std::string steps_of(const records::Answer& answer) {
  const auto number = [](float value) -> std::string {
    if (std::isfinite(value)) return fmt::to_string(value);
    return std::isnan(value) ? "NaN" : (value < 0 ? "-Infinity" : "Infinity");
  };
  std::string text = "[";
  for (std::size_t i = 0; i + 1 < answer.steps.size(); i += 2) {
    text += fmt::format("{}[{},{}]", i == 0 ? "" : ",", number(answer.steps[i]),
                        number(answer.steps[i + 1]));
  }
  return text + ']';
}

void add_witnessed(const lab::Scenario& scenario, lab::NodeIndex node,
                   const records::RobotRecords& records, Rows& rows) {
  const std::string robot = csv_text(scenario.nodes[node].name);
  const auto add_motor = [&](const records::Motor& row) {
    if (row.discarded) return;
    const bool has_tick = row.source != Source::kWatchdog && !row.between_ticks;
    const bool names_plan = row.source == Source::kPlan || row.source == Source::kBrake;
    add_row(rows[kMotors], robot, hex(row.boot), cell_if(has_tick, row.tick),
            row.sent.time_since_epoch().count(), row.at.count(),
            csv_micro(row.velocity.linear_um_s), csv_micro(row.velocity.angular_urad_s),
            name_of(row.source), cell_if(names_plan, fmt::underlying(row.frame)),
            cell_if(row.trip != 0, row.trip), cell_if(row.trip != 0, csv_micro(row.to_goal_um)));
    if (!scenario.robot_group(node).base.takes_commands_later()) return;
    add_row(rows[kWheels], robot,
            scenario.nodes[node].clock.read(row.at).time_since_epoch().count(), row.at.count(),
            csv_micro(row.base_before.linear_um_s), csv_micro(row.base_before.angular_urad_s));
  };
  records.for_each_command(add_motor);
  for (const records::Frame& frame : records.frames) {
    add_row(rows[kFrames], robot, hex(frame.boot), fmt::underlying(frame.frame),
            frame.captured.time_since_epoch().count());
  }
  for (const records::Answer& answer : records.answers) {
    add_row(rows[kAnswers], csv_text(answer.server), robot, hex(answer.boot),
            fmt::underlying(answer.frame), csv_text(answer.model_version), answer.bad ? 1 : 0,
            csv_text(steps_of(answer)));
  }
  for (const records::Command& one : records.commands) {
    add_row(rows[kCommands], csv_text(one.person), robot, hex(one.boot), fmt::underlying(one.frame),
            one.step.count(), csv_micro(one.velocity.linear_um_s),
            csv_micro(one.velocity.angular_urad_s));
  }
  for (const records::Takeover& one : records.takeovers) {
    constexpr std::array kEvents{"takes", "takes_from_others", "confirmed", "hands_back"};
    add_row(rows[kTakeovers], csv_text(one.person), robot, one.at.count(),
            kEvents[static_cast<std::size_t>(one.event) % kEvents.size()]);
  }
  for (const records::Plan& plan : records.plans) {
    add_row(rows[kPlans], csv_text(plan.relay), robot, hex(plan.boot), fmt::underlying(plan.epoch),
            fmt::underlying(plan.frame));
  }
}

void add_logged(const std::string& robot, const RobotLog& log, bool has_persons, Rows& rows) {
  const auto cells_of = [](const Credit* credit) -> std::string {
    if (!credit) return ",,,,";
    return fmt::format("{},{},{},{},{}", fmt::underlying(credit->frame),
                       csv_text(credit->model_version), csv_text(credit->server),
                       csv_text(credit->relay), fmt::underlying(credit->epoch));
  };
  for (const auto& boot : log.boots) {
    const std::string id = hex(boot->id);
    for (const LoggedRow& row : boot->rows) {
      add_row(rows[kLog], robot, id, row.tick, csv_micro(row.command.linear_um_s),
              csv_micro(row.command.angular_urad_s), name_of(row.source), cells_of(row.credit),
              row.confirmed ? 1 : 0);
      if (!has_persons) continue;
      rows[kLog].back() = ',';
      add_row(rows[kLog], row.credit ? csv_text(row.credit->person) : "");
    }
  }
}

Rows headers_and_host_rows(const Run& run) {
  Rows rows;
  for (std::size_t table = 0; table < rows.size(); ++table) rows[table] = kTables[table].second;
  if (!run.scenario().persons.empty()) rows[kLog].insert(rows[kLog].size() - 1, ",person");
  for (std::size_t host = 0; const records::HostRecords& records : run.reader().hosts()) {
    for (const records::Fault& fault : records.faults) {
      add_row(rows[kFaults], fault.at.count(), fault.index, csv_text(fault.kind),
              csv_text(fault.node), fault.undone ? 1 : 0);
    }
    for (const records::Order& one : records.orders) {
      constexpr std::array kEvents{"confirmed", "lifting", "lifted"};
      add_row(rows[kOrders], csv_text(one.giver), one.at.count(),
              kEvents[static_cast<std::size_t>(one.event) % kEvents.size()], csv_text(one.relay));
    }
    for (const auto [at, late] : records.hold_ups) {
      add_row(rows[kTimer], host, at.count(), late.count());
    }
    ++host;
  }
  return rows;
}

}  // namespace

Result<> export_csv(const std::vector<std::filesystem::path>& dirs,
                    const std::filesystem::path& out) {
  const Run run = TRY(Run::open(dirs));
  std::error_code error;
  std::filesystem::create_directories(out, error);
  if (error) return io::cannot("make the folder", out, error);

  std::array<std::ofstream, kTables.size()> files;
  const auto write = [&](const Rows& rows) -> Result<> {
    for (std::size_t table = 0; table < files.size(); ++table) {
      const std::filesystem::path path = out / kTables[table].first;
      if (!files[table].is_open()) files[table].open(path, std::ios::binary);
      if (!(files[table] << rows[table] << std::flush)) return io::cannot("write", path);
    }
    return {};
  };
  TRY(write(headers_and_host_rows(run)));
  const std::size_t robots = run.scenario().robot_count();
  for (std::size_t first = 0; first < robots; first += kRobotsAtOnce) {
    std::vector<Rows> batch(std::min(kRobotsAtOnce, robots - first));
    const auto add_robot = [&](std::size_t i) -> Result<> {
      const std::string& robot = run.scenario().nodes[first + i].name;
      add_witnessed(run.scenario(), static_cast<lab::NodeIndex>(first + i),
                    TRY(run.reader().read(robot)), batch[i]);
      add_logged(csv_text(robot), TRY(read_log(run.log_folders(robot))),
                 !run.scenario().persons.empty(), batch[i]);
      return {};
    };
    TRY(in_parallel(batch.size(), add_robot));
    for (const Rows& rows : batch) TRY(write(rows));
  }
  return {};
}

}  // namespace leash::audit
