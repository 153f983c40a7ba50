// One robot's physics: a differential-drive base with a watchdog, and the trips that it is sent on.
// Every Duration that names a moment is on the run's clock.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>

#include "base/random.h"
#include "guard/signals.h"
#include "lab/records/records.h"
#include "lab/scenario/scenario.h"
#include "lab/world/firmware.h"
#include "lab/world/motion.h"

namespace leash::lab {

// Sees what a Body does, in order of time. This one looks away.
class Witness {
 public:
  virtual ~Witness() = default;
  virtual void see(const records::Motor& /*motor*/) {}
  virtual void see(const records::Trip& /*trip*/) {}
};

// What a robot's process writes to its base.
struct Written {
  BootId boot{};
  Instant sent;
  std::optional<guard::Command> command;  // Absent only if the frame is no command.
  keeper::Frame frame{};                  // All that a keeper gets. No other base reads it.
  Duration stamp_age{};                   // Its stamp is that long before `sent`.

  // With the command's deadline in its stamp, as the ROS bridge writes it.
  [[nodiscard]] Written stamped_for(const BaseSpec& base) const {
    Written stamped = *this;
    if (command) stamped.stamp_age = sent + base.timeout - command->valid_until;
    return stamped;
  }
};

// A plain value, whose state at a time does not depend on how often it was advanced. A copy can
// therefore be played forward to read the senses. A `now` in the past counts as the present.
class Body {
 public:
  Body(const Scenario& scenario, NodeIndex robot);

  void advance(Duration now, Witness& witness);
  // Advances. From its arrival, the base holds a command until the next comes or it lapses.
  void write(Duration now, const Written& written, Witness& witness);
  // When advance() next has something to show, if no command arrives. Duration::max() for never.
  [[nodiscard]] Duration next_event() const;

  [[nodiscard]] Duration now() const { return now_; }
  [[nodiscard]] Motion motion() const { return {pose_at(now_), velocity_at(now_)}; }
  [[nodiscard]] bool at_rest() const { return velocity_at(now_) == Velocity{}; }
  // What a base with no keeper tells its board.
  [[nodiscard]] guard::Senses senses() const {
    return {.base_at_rest = at_rest(), .takes_renewals = base_.kind != BaseSpec::Kind::kTimeout};
  }
  // Only for a keeper.
  [[nodiscard]] const Firmware& firmware() const { return *firmware_; }
  // From 1. It is 0 while the robot dwells.
  [[nodiscard]] std::uint32_t trip() const { return dwelling() ? 0 : trips_; }
  // Empty while the robot dwells.
  [[nodiscard]] std::string instruction() const;

 private:
  struct OnItsWay {
    Duration arrives{};
    Written written;
  };

  [[nodiscard]] Duration next_arrival() const;
  [[nodiscard]] Instant next_look(Instant time) const;
  void take(const Written& written, Witness& witness);
  [[nodiscard]] std::optional<Instant> lapse_if_taken(const Written& written);
  void step_limiter();
  [[nodiscard]] bool still() const;
  [[nodiscard]] bool dwelling() const { return next_trip_at_ != Duration::max(); }
  [[nodiscard]] Velocity velocity_at(Duration time) const;
  [[nodiscard]] Pose pose_at(Duration time) const;
  [[nodiscard]] std::int64_t to_goal_um() const;
  void move_to(Duration time);
  void show(records::Motor row, Witness& witness);
  void show_watchdog(Witness& witness);
  void begin_trip(Witness& witness);

  guard::Limits limits_;
  BaseSpec base_;
  SkewedClock clock_;
  Duration look_phase_;
  config::Range trip_m_;
  config::Range dwell_s_;
  std::optional<double> bend_rad_;
  Random random_;

  Duration now_{};
  Duration posed_at_{};  // The last event, at which `pose_` holds.
  Pose pose_;

  BootId boot_{};
  Velocity held_;
  Duration lapses_at_{};
  Duration next_watchdog_at_ = Duration::max();
  Velocity limited_;  // What a limiter last let through.
  Duration next_limit_at_ = Duration::max();
  std::optional<Firmware> firmware_;  // If it has one, that moves the wheels.
  // A ring. A tick writes three frames at most, and none is on its way for longer than a tick.
  std::array<OnItsWay, 8> on_their_way_{};
  std::uint64_t written_ = 0;
  std::uint64_t arrived_ = 0;

  std::optional<double> first_trip_m_;
  std::uint32_t trips_ = 0;
  double bearing_ = 0;
  Point goal_;
  Duration next_trip_at_;
};

static_assert(std::is_trivially_copyable_v<Body>);

}  // namespace leash::lab
