// Which servers fail, by what has come of their calls.
#pragma once

#include <cstdint>

#include "relay/servers/server_link.h"
#include "relay/view.h"

namespace leash::relay {

class Pool;

enum class Outcome : std::uint8_t {
  kInTime,
  kLate,
  kGivenUp,
  kRecalled,
  kInvalid,
  kFailed,
  kRejected
};

constexpr bool is_wrong(Outcome outcome) {
  return outcome == Outcome::kInvalid || outcome == Outcome::kFailed ||
         outcome == Outcome::kRejected;
}

class Health {
 public:
  explicit Health(Pool& pool) : pool_(pool) {}

  // `answerable` is false if the robot's frames may fail everywhere, so the server is not blamed.
  void judge(Instant now, ServerLink& server, const Job& job, Outcome outcome, bool answerable);
  // The job has had no answer. If one comes, it shows only how long the call took.
  void judge_overdue(Instant now, ServerLink& server, const Job& job, bool answerable);
  // A robot that the server failed `at` that time has now had a good answer from the `witness`.
  void press_charge(Instant now, LinkId link, Instant at, const ServerLink& witness);
  void find_erratic(Instant now);
  void sweep(Instant now);

  // As of the last sweep, each serving server is out or has failed its last call.
  [[nodiscard]] bool broken() const { return broken_; }
  // Likewise, no request reaches any. Another relay may do better with the same servers.
  [[nodiscard]] bool cut_off() const { return cut_off_; }
  // Most servers that have been of use gave up their last call, so their pace is not known.
  [[nodiscard]] bool slow_spell() const { return slow_spell_; }
  // When half of the servers or more were last too slow.
  [[nodiscard]] Instant half_were_slow() const { return half_were_slow_; }
  // When a server last proved well after a bad spell.
  [[nodiscard]] Instant recovered() const { return recovered_; }

 private:
  Pool& pool_;
  Instant recovered_ = Instant::min();
  Instant half_were_slow_ = Instant::min();
  bool broken_ = false;
  bool cut_off_ = false;
  bool slow_spell_ = false;
};

// One answer in time may have been luck.
[[nodiscard]] inline bool has_been_of_use(const ServerLink& server) {
  return server.breaker.most_successes() > 1;
}
// Its calls give no robot a plan now. Those of an erratic server still give some.
[[nodiscard]] bool drives_nobody(const ServerLink& server);
[[nodiscard]] ServerHealth health_of(Instant now, const ServerLink& server);

}  // namespace leash::relay
