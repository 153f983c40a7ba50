// Rules of the robot that the five promises do not cover, and so no audit checks.
#include <fmt/core.h>

#include <map>
#include <utility>

#include "base/time.h"
#include "lab/audit/promises/motion.h"
#include "lab/audit/promises/stop.h"
#include "lab/search/verdict.h"

namespace leash::search {

std::optional<std::string> misconduct(const lab::Scenario& scenario, lab::NodeIndex node,
                                      const records::RobotRecords& records,
                                      const records::HostRecords& host) {
  const std::string& robot = scenario.nodes[node].name;
  const bool chains = scenario.robot_group(node).chain;
  const guard::Limits& limits = scenario.robot_group(node).limits;
  std::map<std::pair<BootId, FrameNumber>, Duration> reached_model;
  for (const records::Work& work : records.work)
    reached_model.try_emplace({work.boot, work.frame}, work.at);
  std::map<std::pair<BootId, FrameNumber>, std::optional<Instant>> captured;
  for (const records::Frame& frame : records.frames)
    captured[{frame.boot, frame.frame}] = frame.captured;

  auto fault = host.faults.begin();
  auto trip = records.trips.begin();
  int presses = 0;
  Duration pressed_at{};
  Duration trip_began_at{};
  Duration trip_ended_at{};
  Duration replaced_at{};  // The end of the last instruction, as of the last command.
  records::Motor last;
  // The robot can act only on what came before it sent a command, which may arrive later.
  const bool is_direct = scenario.robot_group(node).base.kind == lab::BaseSpec::Kind::kDeadlines;
  const auto sent_at = [&](const records::Motor& row) {
    return is_direct ? row.at : std::min(row.at, scenario.nodes[node].clock.reaches(row.sent));
  };
  Instant origin = kNever;  // Of the boot's ticks.
  for (const records::Motor& row : records.motors) {
    if (row.source == records::Source::kWatchdog) continue;
    for (; fault != host.faults.end() && fault->at <= row.at; ++fault) {
      if (fault->node != robot || fault->kind != name_of(lab::FaultKind::kLocalStop)) continue;
      if (presses == 0) pressed_at = fault->at;
      presses += fault->undone ? -1 : 1;
    }
    origin = std::min(row.boot == last.boot ? origin : kNever, row.sent - row.tick * kTickPeriod);
    const Instant lapses = audit::deadline_of(limits, last, captured[{last.boot, last.frame}]);
    const Duration time =
        audit::time_for_step(last, lapses, row, origin + row.tick * kTickPeriod, true);
    const bool eases =
        row.source == records::Source::kBrake &&
        audit::quarters_short(limits, last.velocity, row.velocity, time) == 0 &&
        !(audit::brakes_fully(limits.linear, last.velocity.linear_um_s, row.velocity.linear_um_s) &&
          audit::brakes_fully(limits.angular, last.velocity.angular_urad_s,
                              row.velocity.angular_urad_s));
    if ((row.source == records::Source::kPlan || eases) && !row.discarded) {
      // A tick reads the button some time before it sends, but never before the last one has sent.
      const bool stopped = presses > 0 && pressed_at < sent_at(last);
      const auto work = reached_model.find({row.boot, row.frame});
      if (stopped || (work != reached_model.end() && work->second < replaced_at)) {
        return fmt::format("{}: a plan {} {} at {:.3f} s",
                           stopped ? "local stop ignored" : "old instruction",
                           eases ? "eased the stop of" : "drove", robot, to_seconds(row.at));
      }
    }
    for (; trip != records.trips.end() && trip->at <= sent_at(row); ++trip) {
      (trip->ended ? trip_ended_at : trip_began_at) = trip->at;
    }
    if (!scenario.robot_group(node).until_done) {
      if (!chains || row.trip == 0) replaced_at = trip_ended_at;
    } else if (!chains) {
      replaced_at = trip_began_at;
    }
    last = row;
  }
  return std::nullopt;
}

}  // namespace leash::search
