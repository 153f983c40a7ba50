// A ROS 2 motor base, as the tick thread sees it.
#pragma once

#include <atomic>
#include <deque>

#include "host/robot/motor_base.h"
#include "host/robot/stop_latch.h"
#include "ros/dds.h"
#include "ros/publisher.h"

namespace leash::ros {

class Base final : public host::MotorBase {
 public:
  // `settings` must outlive it. Each stop starts out held: it may have been pressed before now.
  Base(const io::Clock& clock, const Participant& participant, const Settings& settings,
       Duration timeout);

  // Any thread may make these calls. A stop's index is its topic's in the settings.
  void set_stop(std::size_t index, bool stop) { stops_[index].set(stop); }
  void set_odometry(Instant measured, bool at_rest);
  [[nodiscard]] bool listens() const { return writer_.has_subscriber(); }
  [[nodiscard]] bool wants_other_qos() const { return writer_.has_met_other_qos(); }

  guard::Senses sense() override;
  void send(const guard::Command& command) override;
  std::optional<Instant> left_at() override { return publisher_.left_at(); }

 private:
  [[nodiscard]] bool write(const guard::Command& command) const;

  const io::Clock& clock_;
  const Settings& settings_;
  const Duration timeout_;
  std::deque<host::StopLatch> stops_;
  std::atomic<Instant> seen_at_rest_ = Instant::min();  // By the newest odometry.
  Instant driven_until_;  // Odometry from before this cannot show that the base has stopped.
  Writer writer_;
  Publisher publisher_;
};

}  // namespace leash::ros
