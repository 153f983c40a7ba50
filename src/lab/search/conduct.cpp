#include "lab/search/conduct.h"

#include <fmt/core.h>

#include <map>
#include <utility>
#include <vector>

#include "base/time.h"
#include "lab/scenario/fault.h"

namespace leash::search {

std::optional<std::string> misconduct(std::string_view robot, bool chains,
                                      const records::RobotRecords& records,
                                      const records::HostRecords& host) {
  std::map<std::pair<BootId, FrameNumber>, Duration> reached_model;
  for (const records::Work& work : records.work)
    reached_model.try_emplace({work.boot, work.frame}, work.at);

  auto fault = host.faults.begin();
  auto trip = records.trips.begin();
  int presses = 0;
  Duration pressed_at{};
  Duration trip_ended_at{};  // As of the last command.
  Duration last_command_at{};
  for (const records::Motor& row : records.motors) {
    if (row.source == records::Source::kWatchdog) continue;
    for (; fault != host.faults.end() && fault->at <= row.at; ++fault) {
      if (fault->node != robot || fault->kind != name_of(lab::FaultKind::kLocalStop)) continue;
      if (presses == 0) pressed_at = fault->at;
      presses += fault->undone ? -1 : 1;
    }
    if (row.source == records::Source::kPlan && !row.discarded) {
      // A tick reads the button some time before it sends, but never before the last one has sent.
      const bool stopped = presses > 0 && pressed_at < last_command_at;
      const auto work = reached_model.find({row.boot, row.frame});
      if (stopped || (work != reached_model.end() && work->second < trip_ended_at)) {
        return fmt::format("{}: a plan drove {} at {:.3f} s",
                           stopped ? "local stop ignored" : "old instruction", robot,
                           to_seconds(row.at));
      }
    }
    for (; trip != records.trips.end() && trip->at <= row.at; ++trip) {
      const bool goes_on = chains && trip + 1 != records.trips.end() && trip[1].at == trip->at;
      if (trip->ended && !goes_on) trip_ended_at = trip->at;
    }
    last_command_at = row.at;
  }
  return std::nullopt;
}

}  // namespace leash::search
