// A keeper as the tick thread sees it, on a real board and in the simulator.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <span>

#include "host/robot/motors/motor_base.h"
#include "io/clock.h"
#include "keeper/link.h"

namespace leash::bases {

// Only the tick thread calls it, so no call may allocate, lock or wait.
class KeeperLine {
 public:
  virtual ~KeeperLine() = default;

  // The frame may be lost or torn.
  virtual void write(std::span<const std::uint8_t> frame) = 0;
  // For a command. A keeper ignores a copy, so a line that can lose frames may send two.
  virtual void write_surely(std::span<const std::uint8_t> frame) { write(frame); }
  // Gives `link` all that has arrived since the last call.
  virtual void deliver(keeper::Link& link) = 0;
};

struct KeeperNews {
  keeper::Trouble trouble = keeper::Trouble::kNone;
  keeper::Health health;
  std::optional<keeper::Odometry> odometry;
};

// A keeper that may not drive holds the robot, as a local stop does.
class KeeperBase final : public host::MotorBase {
 public:
  KeeperBase(const io::Clock& clock, KeeperLine& line, const keeper::Link& link)
      : clock_(clock), line_(line), link_(link) {}

  guard::Senses sense() override;
  log::Hindrance::Reason stop_reason() const override { return stop_reason_; }
  log::Hindrance::Reason other_reason() const override { return present_reason_; }
  void send(const guard::Command& command) override;
  std::optional<Instant> left_at() override;

  // What each sense() found, oldest first. For one thread at a time.
  bool take_news(KeeperNews& news) { return news_.pop(news); }

 private:
  const io::Clock& clock_;
  KeeperLine& line_;
  keeper::Link link_;
  Instant accept_by_, written_at_;  // Of the last command.
  std::atomic<log::Hindrance::Reason> stop_reason_ = log::Hindrance::KEEPER_UNHEARD;
  log::Hindrance::Reason present_reason_ = log::Hindrance::NONE;  // The tick thread's.
  boost::lockfree::spsc_queue<KeeperNews, boost::lockfree::capacity<64>> news_;
};

}  // namespace leash::bases
