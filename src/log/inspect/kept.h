// What a folder has kept besides commands: frames, and the robot's track.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "log/inspect/boots.h"
#include "log/inspect/findings.h"

namespace leash::log {

struct KeptFrame {
  WallTime captured;
  Image image;
  const Schedule* plan = nullptr;  // The first that was made of it, if the log has any.
  std::string robot;               // Empty if nothing says.
};

// Gives the frames of the ring and the clips, once each, in order of time. Its findings are the
// clips' damage alone.
Result<Findings> for_each_frame(io::Disk& disk, Window window,
                                const std::function<Result<>(const KeptFrame&)>& take);

// It has one or the other.
struct TrackPoint {
  WallTime measured;
  BootId boot{};
  std::optional<std::array<float, 3>> pose;    // x, y, yaw.
  std::optional<std::array<float, 2>> speeds;  // v, w.
  std::string robot;                           // Only from for_each_point().
};

// In order of time. `time` is the record's.
std::vector<TrackPoint> points_of(When time, BootId boot, const Record& record);
Result<> for_each_point(io::Disk& disk, Window window,
                        const std::function<void(const TrackPoint&)>& take);

}  // namespace leash::log
