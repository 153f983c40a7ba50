// What holds a robot back until somebody lifts it, and so has to outlast the process.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

#include "guard/limits.h"
#include "host/robot/doorbell.h"
#include "host/robot/limit_file.h"
#include "io/warnings.h"

namespace leash::host {

// A change is in force at once. A thread of its own then saves it, and tries again each second
// while that fails. It also keeps looking at the disk, and saves again whatever has gone from
// there. Any thread or signal handler may read or change a value, and never waits.
class Restraints {
 public:
  // It is saved as an empty file.
  class Flag {
   public:
    void set(bool on);
    [[nodiscard]] bool is_set() const { return on_; }

   private:
    friend Restraints;
    const Doorbell* changed_ = nullptr;
    std::string file_;
    std::string if_inherited_;
    std::atomic<bool> on_;
    std::atomic<bool> inherited_;
    std::atomic<bool> unsaved_;  // Its last change may not be durable yet.
  };

  // `warn` hears what is inherited, and what cannot be saved. `clock` and `disk` must outlive it.
  Restraints(const io::Clock& clock, io::Disk& disk, io::Warn warn,
             const std::string& how_to_lift_limit);
  // Saves what is left.
  ~Restraints();

  // For start-up, since it reads the disk. `if_inherited` is a sentence for the operator.
  Flag& add_flag(std::string file, std::string if_inherited);

  // A note says who gave the restraints. It is saved after them, so it may be the older. There is
  // one at most. The first call is for start-up, and gives what was saved, or an empty text. The
  // second is not for a signal handler.
  Result<std::string> open_note(std::string file);
  void set_note(std::string text);

  // Infinity lifts it. What is not above zero, NaN included, holds the robot still.
  void set_speed_limit(double m_s);
  [[nodiscard]] static std::int32_t to_limit_um_s(double m_s);
  [[nodiscard]] std::int32_t speed_limit_um_s() const { return limit_um_s_; }

  // What an earlier process set, and how to lift it. Empty if nothing is left of that.
  [[nodiscard]] std::string inherited() const;

 private:
  void save(Instant now);
  Result<> save_flags();
  Result<> save_flag(const Flag& flag, bool changed);
  Result<> save_note();

  io::Disk& disk_;
  const io::Warn warn_;
  io::Warnings warnings_{warn_};
  std::atomic<std::int32_t> limit_um_s_ = guard::kNoSpeedLimit;
  std::atomic<bool> limit_inherited_ = false;
  std::string if_limit_inherited_;
  mutable std::mutex flags_mutex_;  // Guards the next three, but never across a call to the disk.
  std::deque<Flag> flags_;
  std::string note_file_;
  std::string note_;
  std::string written_note_;
  LimitFile limit_file_{disk_};
  io::Loop loop_;
  io::Timer timer_{loop_, [this] { save(loop_.clock().now()); }};
  Doorbell changed_{loop_, [this] { save(loop_.clock().now()); }};
  std::jthread thread_;
};

}  // namespace leash::host
