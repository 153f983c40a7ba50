// What `leash log` can do with a log. Each streams the log, and writes its answer to `out`.
#pragma once

#include <functional>
#include <ostream>
#include <string_view>

#include "log/inspect/boots.h"
#include "log/inspect/findings.h"

namespace leash::log {

// Any time in a window that no record confirms is unknown. A window that is all asks about no time.

// A line for each record.
Result<Findings> show(io::Disk& disk, Window window, std::ostream& out);
// Shows the last few seconds. Then shows what is new each time that `wait` returns true.
Result<Findings> follow(io::Disk& disk, const std::function<bool()>& wait, std::ostream& out);
// A few lines for each file of a clip and, if the window has a start, one for each mark with none.
// `label` serves if no segment names the robot. A time with no record is no finding.
Result<Findings> show_clips(io::Disk& disk, const std::string& label, Window window,
                            std::ostream& out);
// Checks every checksum and that no record or segment is missing, and sums up each boot.
Result<Findings> verify(io::Disk& disk, std::ostream& out, Window window = {});

// Each header has a cell in quotes, since DuckDB expects quotes only if its first rows have some.

// A row for each tick, or for each candidate of an unconfirmed one.
Result<Findings> export_csv(io::Disk& disk, Window window, std::ostream& out);
inline constexpr std::string_view kCsvHeader =
    "time,robot,boot,tick,v,w,source,frame,model_version,server,relay,epoch,confirmed,person,"
    "\"site\"\n";
// A row for each task that was current, or whose plans drove, in the window.
Result<Findings> export_tasks(io::Disk& disk, Window window, std::ostream& out);
inline constexpr std::string_view kTasksHeader =
    "started,ended,\"site\",robot,boot,name,instruction,outcome,models,persons,model_s,person_s,"
    "metres,whole,instruction_ids\n";
// A row for each stop that odometry timed.
Result<Findings> export_stops(io::Disk& disk, Window window, std::ostream& out);
inline constexpr std::string_view kStopsHeader =
    "time,robot,boot,tick,from_v,from_w,took_ms,braking_ms,too_slow,\"site\"\n";
// A row for each pose, and for each reading of odometry.
Result<Findings> export_track(io::Disk& disk, Window window, std::ostream& out);
inline constexpr std::string_view kTrackHeader = "time,robot,boot,x,y,yaw,v,w,\"site\"\n";
// A line of JSON for each kept frame. It names the JPEGs, which go to `save`.
using Save = std::function<Result<>(const std::string& name, const std::string& bytes)>;
Result<Findings> export_frames(io::Disk& disk, Window window, std::ostream& out, const Save& save);
// Commands, plans, events, and the images that the ring still has.
Result<Findings> export_mcap(io::Disk& disk, Window window, std::ostream& out);

}  // namespace leash::log
