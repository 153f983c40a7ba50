// A motor base with a watchdog, which judges what it is told against P1 to P4.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "guard/signals.h"

namespace leash::rig {

class Motors {
 public:
  Motors(const guard::Limits& limits, guard::TickGrid grid) : limits_(limits), grid_(grid) {}

  // A plan's command was void before it could be sent. Its lease began all the same.
  void note_unsent(const guard::Command& command);
  void note_capture(FrameNumber frame, Instant captured) { captures_.emplace(frame, captured); }
  // The plan's steps end then. Without this, a blend is allowed only at its frame's expiry.
  void note_plan_end(FrameNumber frame, Instant at) { plan_ends_[frame] = at; }
  // With the local stop and the speed limit as the tick found them, `frozen` before it sent.
  void take(Instant now, const guard::Command& command, bool local_stop = false,
            std::int32_t speed_limit_um_s = guard::kNoSpeedLimit, Duration frozen = 0s);
  // As if an earlier boot had left the base like this.
  void coast(Instant now, Velocity velocity);

  [[nodiscard]] Velocity speed(Instant now) const;
  // Those that came in time.
  [[nodiscard]] const std::vector<guard::Command>& commands() const { return commands_; }
  [[nodiscard]] int discarded() const { return discarded_; }
  [[nodiscard]] int ticks_from(guard::Source source) const;
  // Each frame that has driven, in order.
  [[nodiscard]] std::vector<std::uint64_t> frames() const;
  [[nodiscard]] const std::vector<std::string>& broken() const { return broken_; }

 private:
  [[nodiscard]] Instant expiry_of(FrameNumber frame) const;
  [[nodiscard]] bool is_blend(const guard::Command& command) const;
  void judge_renewal(Instant now, const guard::Command& command, bool local_stop);
  void judge_plan(Instant now, const guard::Command& command);
  void judge_change(Instant now, const guard::Command& command, bool local_stop,
                    std::int32_t speed_limit_um_s);
  void judge_stop(const guard::Command& command, Velocity from, Velocity fully);
  Velocity least_brake(const guard::Command& command, Velocity from);
  void require(bool kept, const char* promise, const guard::Command& command);

  guard::Limits limits_;
  guard::TickGrid grid_;
  std::map<FrameNumber, Instant> captures_;
  std::map<FrameNumber, Instant> plan_ends_;
  std::vector<guard::Command> commands_;
  int discarded_ = 0;
  Velocity held_;
  Instant sent_at_;
  Instant decided_at_;  // Of the command that is being judged.
  double lead_us_ = 0;  // By how much the last command was ahead of the rates.
  Instant lapses_at_;
  FrameNumber newest_{};
  Instant lease_end_;
  Instant lease_expires_ = Instant::min();  // Until a command brakes.
  Velocity last_planned_;
  Tick stop_ticks_ = 0;
  std::int64_t stop_um_s_ = 0;  // The sum of the commands since the lease.
  int quarters_short_ = 0;
  bool was_late_ = false;
  bool eased_ = false;
  std::vector<std::string> broken_;
};

}  // namespace leash::rig
