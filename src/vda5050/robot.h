// What a vehicle knows of its robot, and all that it can do to it.
#pragma once

#include <leash/task_status.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "vda5050/messages.h"

namespace leash::vda5050 {

inline constexpr Duration kPoseLasts = 2s;
inline constexpr Duration kBatteryLasts = 60s;
// Some localisers give a new position only every few decimetres.
inline constexpr double kMostUnseenM = 2;

struct Pose {
  Instant seen;
  double x = 0;
  double y = 0;
  double theta = 0;
  std::optional<std::pair<double, double>> velocity;  // m/s and rad/s.
};

struct Battery {
  Instant seen;
  std::optional<double> percent;
  bool charging = false;
};

struct Facts {
  Instant now;
  WallTime wall;  // It may be wrong, so it can only show that a message is new.
  std::optional<Pose> last_pose;
  std::optional<Instant> lost_at;    // The last frame with no position.
  std::optional<Instant> rested_at;  // Its last tick, unless it may be moving.
  Instant driven_at;                 // Its last command that was not zero.
  std::vector<Problem> halts;        // What else keeps it from driving.
  std::optional<Battery> last_battery;
  double unseen_m = 0;  // As in robot::Whereabouts.

  // Null unless it is recent, and from the latest frame.
  [[nodiscard]] const Pose* pose() const {
    if (!last_pose || lost_at > last_pose->seen) return nullptr;
    return now - last_pose->seen <= kPoseLasts ? &*last_pose : nullptr;
  }
  [[nodiscard]] Battery battery() const {
    return last_battery && now - last_battery->seen <= kBatteryLasts ? *last_battery : Battery{};
  }
};

class Robot {
 public:
  virtual ~Robot() = default;

  // These are as in host::Tasks.
  virtual void begin_order() = 0;
  virtual void reopen_order() = 0;
  virtual TaskId follow(std::string name, std::string instruction) = 0;
  virtual void finish_step(std::string reason) = 0;
  virtual void end_order(const std::string& reason) = 0;
  virtual std::optional<std::string> why_order_is_over() = 0;
  virtual TaskStatus status(TaskId task) = 0;
  virtual bool awaits_log(TaskId task) = 0;
  virtual bool has_tasks() = 0;
  // These two touch only the fleet manager's own restraints. A limit of zero is for want of a
  // position.
  virtual void set_pause(bool paused) = 0;
  virtual void set_limit(const Edge& edge) = 0;
  // What the next boot's Replays are to load.
  virtual void save_replays(std::string text, bool awaited) = 0;
  // A restart would find what set_pause() was last given, and all replays that were `awaited`.
  virtual bool has_saved() = 0;
  virtual void warn(const std::string& sentence) = 0;
};

}  // namespace leash::vda5050
