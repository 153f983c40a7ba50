// A ROS 2 motor base, as the tick thread sees it.
#pragma once

#include <atomic>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <mutex>

#include "bases/pulse.h"
#include "host/robot/motors/motor_base.h"
#include "host/robot/motors/stop_latch.h"
#include "ros/dds/dds.h"
#include "ros/publisher.h"
#include "ros/settings.h"
#include "ros/stillness.h"
#include "ros/track.h"

namespace leash::ros {

// Whether wheels whose odometry showed `read`, that long ago, must still be at the speed `told`.
bool surely_agree(Speeds told, Speeds read, Duration age, const host::RobotConfig& config);

class Base final : public host::MotorBase {
 public:
  // `config` must outlive it. It starts out stopped. With a `keeper`, it only adds its stops to
  // that.
  Base(const io::Clock& clock, const BridgeConfig& config, host::MotorBase* keeper = nullptr);

  // Any thread may make these calls.
  // Commands leave only while there is a writer. Once this returns, the last is no longer used.
  void set_writer(const TopicWriter* writer);
  void stop(log::Hindrance::Reason reason);
  // Ends the stop. After `until` it takes a source of stops for lost.
  void allow_until(Instant until);
  void set_odometry(Instant measured, Speeds speeds, bool at_rest);
  // As each message arrives, whatever it says. One thread at a time.
  void hear_odometry(Instant sent = kNever) { odometry_.beat(std::min(sent, clock_.now())); }
  // DDS has found a node.
  void on_node();
  // Writes the commands that are waiting, and no more after them.
  void finish() { publisher_.finish(); }

  guard::Senses sense() override;
  log::Hindrance::Reason other_reason() const override {
    return keeper_ ? keeper_->other_reason() : log::Hindrance::NONE;
  }
  log::Hindrance::Reason stop_reason() const override { return stop_reason_; }
  void send(const guard::Command& command) override;
  std::optional<Instant> left_at() override {
    return keeper_ ? keeper_->left_at() : publisher_.left_at();
  }

 private:
  [[nodiscard]] bool write(const guard::Command& command);
  [[nodiscard]] bool moves_at(Speeds speeds) const;

  const io::Clock& clock_;
  const BridgeConfig& config_;
  host::MotorBase* const keeper_;
  host::StopLatch stop_;
  std::atomic<Instant> allowed_until_ = kNever;
  std::atomic<log::Hindrance::Reason> stop_reason_ = log::Hindrance::LOCAL_STOP;
  // By the newest odometry.
  std::atomic<Instant> seen_at_rest_ = Instant::min();
  std::atomic<Instant> seen_moving_ = Instant::min();
  std::atomic<double> linear_m_s_ = 0;
  std::atomic<double> angular_rad_s_ = 0;
  // The commands that odometry may not show yet, and the slowest of them on each axis.
  boost::circular_buffer<Velocity> told_;
  std::atomic<Velocity> slowest_told_;
  bases::Pulse odometry_;
  std::atomic<std::uint32_t> newcomers_ = 0;  // Nodes that may be the base, started again.
  Instant driven_until_;  // Odometry from before this cannot show that the base has stopped.
  // A subscriber may learn of the writer later than the writer of it, and miss the start of a ramp.
  std::atomic<Instant> matched_by_ = Instant::min();
  std::mutex writing_;  // Guards the next two.
  const TopicWriter* writer_ = nullptr;
  std::uint32_t subscribers_met_ = 0;
  CommandPublisher publisher_;
};

}  // namespace leash::ros
