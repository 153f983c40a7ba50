// A base that is under the robot's speed limit, and that holds the robot, as a local stop does,
// when its odometry does not follow its commands.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <mutex>

#include "host/robot/motors/following_check.h"
#include "host/robot/motors/motor_base.h"
#include "host/robot/motors/restraints.h"
#include "io/clock.h"
#include "log/hindrance.h"

namespace leash::host {

class CheckedBase final : public MotorBase {
 public:
  CheckedBase(const io::Clock& clock, MotorBase& base, OdometryTolerance tolerance,
              Restraints& restraints, const std::string& how_to_clear_fault);

  // Any thread but the tick thread may make these two. Until it has odometry, nothing is checked.
  void add_odometry(Instant measured, double linear_m_s, double angular_rad_s);
  void clear_fault() {
    overran_.set(false);
    stops_slowly_.set(false);
  }
  // It has no task. From any thread.
  void set_parked(bool parked) { parked_ = parked; }
  // Oldest first. For one thread.
  bool take_timed_stop(robot::TimedStop& stop) { return timed_stops_.pop(stop); }
  // Counts a change of the models that may plan. From any thread.
  std::uint32_t add_pin() { return ++pins_; }
  // When it last had a command that was not zero. From any thread.
  [[nodiscard]] Instant driven_at() const { return driven_at_; }
  // How far its odometry says that it drove. From any thread.
  [[nodiscard]] std::optional<double> measured_m() const { return check_.measured_m(); }
  // When the last command was decided, if it was zero and the base at rest. From any thread.
  [[nodiscard]] std::optional<Instant> rested_at() const {
    const Instant time = rested_at_;
    return time == kNever ? std::nullopt : std::optional(time);
  }

  // What the next tick will find among the restraints. From any thread but the tick thread.
  [[nodiscard]] log::Hindrance::Reason restrained_by() const;
  // Every stop, halt and hold that stands, or has stood since the last call. For one thread.
  log::Reasons take_stops() { return stops_since_.exchange(0) | stops_; }

  guard::Senses sense() override;
  log::Hindrance::Reason stop_reason() const override { return stop_reason_; }
  void send(const guard::Command& command) override;
  void on_silent_tick() override { base_.on_silent_tick(); }
  std::optional<Instant> left_at() override { return base_.left_at(); }

 private:
  struct Reading {
    Instant arrived;
    Instant stamp;
    double linear_m_s = 0;
    double angular_rad_s = 0;
  };

  const io::Clock& clock_;
  MotorBase& base_;
  Restraints& restraints_;
  Restraints::Flag& overran_;
  Restraints::Flag& stops_slowly_;
  FollowingCheck check_;
  std::atomic<std::uint32_t> pins_ = 0;
  std::atomic<bool> parked_ = false;
  Instant seen_at_rest_ = kNever;  // By the last sense().
  std::atomic<Instant> rested_at_ = kNever;
  std::atomic<Instant> driven_at_ = Instant::min();
  std::mutex adding_;
  boost::lockfree::spsc_queue<Reading, boost::lockfree::capacity<64>> readings_;
  boost::lockfree::spsc_queue<robot::TimedStop, boost::lockfree::capacity<16>> timed_stops_;
  std::atomic<log::Hindrance::Reason> stop_reason_ = log::Hindrance::LOCAL_STOP;
  std::atomic<log::Reasons> stops_ = 0;
  std::atomic<log::Reasons> stops_since_ = 0;
};

}  // namespace leash::host
