// What a folder has kept besides commands: frames, and the robot's track.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "log/images/images.h"
#include "log/inspect/boots.h"
#include "log/inspect/findings.h"

namespace leash::log {

// A plan, a point or a stop is logged a little after the time that it is about.
Window with_later_records(Window window, Duration logged_within = 3s);

Findings findings_of(const ImageIndex& images);

struct KeptFrame {
  WallTime captured;
  Image image;
  // The first that was made of it, if the log has any. One that said `done`, and never drove, has
  // no steps.
  const Schedule* plan = nullptr;
  std::string robot;         // Empty if nothing says.
  std::optional<Tick> tick;  // Of the capture, if the log shows it beyond doubt.
  // The first and the last that a plan for its instruction drove, of those near the window.
  std::optional<std::pair<Tick, Tick>> instruction_ticks;

  [[nodiscard]] std::uint32_t instruction() const {
    return plan != nullptr ? plan->instruction() : image.instruction_id();
  }
};

// Gives the frames of the ring and the clips, once each, in order of time. Here and for points, a
// time with no record is no finding.
Result<Findings> for_each_frame(io::Disk& disk, Window window,
                                const std::function<Result<>(const KeptFrame&)>& take);

// It has one or the other.
struct TrackPoint {
  WallTime measured;
  BootId boot{};
  std::optional<std::array<float, 3>> pose;    // x, y, yaw.
  std::optional<std::array<float, 2>> speeds;  // v, w.
  std::string robot;                           // These two are only from for_each_point().
  std::string site;
};

// In order of time. `time` is the record's.
std::vector<TrackPoint> points_of(When time, BootId boot, const Record& record);
Result<Findings> for_each_point(io::Disk& disk, Window window,
                                const std::function<void(const TrackPoint&)>& take);

}  // namespace leash::log
