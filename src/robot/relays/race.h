// Whether the path to the primary is worse than the path to one other relay.
//
// In each round a heartbeat leaves for both at the same instant, and a relay loses the round if its
// echo is missing or clearly the later. The robot's own radio is as likely to cost either one the
// round, however bad it is. So only a long run of losses on one side is evidence: a sign test.
#pragma once

#include <cstdint>
#include <vector>

#include "base/backoff.h"
#include "units/units.h"

namespace leash::robot {

// How long the robot keeps away from a relay. It doubles with each round that the relay loses.
class Avoidance {
 public:
  void on_lost(Instant now);
  void on_won();
  // It answered just after it was left for dead. Once may be the robot's own radio.
  void on_flaky(Instant now);
  void set_longest(Instant now);

  [[nodiscard]] Instant ends() const;
  // It has lost no round lately, so what earned the avoidance may have passed.
  [[nodiscard]] bool is_stale(Instant now) const;
  [[nodiscard]] bool at_longest(Instant now) const;
  [[nodiscard]] bool forgotten(Instant now) const;

 private:
  static constexpr Duration kLongest = 32s;

  Backoff lasts_{1s, kLongest};
  Instant since_ = Instant::min();
};

class Race {
 public:
  enum class Side : std::uint8_t { kPrimary, kOther };

  struct Round {
    Instant sent;
    Instant primary_echo = kNever;
    Instant other_echo = kNever;

    void note(Side side, Instant at);
  };

  explicit Race(Avoidance earlier = {}) : avoidance(earlier) {}

  // `suspected`: the primary has just missed an echo, and the radio seldom does.
  void start_round(Instant now, bool suspected);
  // The echo of a later heartbeat will do as well.
  void on_echo(Instant now, Side side, Instant sent);
  // The robot's own frame fills the way to the primary, which may have cost it a round.
  void excuse_primary();
  // Judges the rounds whose first echo came more than `margin` ago. The higher `radio_loss` is, the
  // more of them the primary must lose.
  void judge(Instant now, Duration margin, double radio_loss);

  // The primary has just lost a round, so more rounds are worth their packets.
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }
  [[nodiscard]] bool primary_has_lost() const { return primary_has_lost_; }

  Avoidance avoidance;  // The other relay's.

 private:
  std::vector<Round> rounds_;  // Not yet judged, oldest first.
  int primary_losses_ = 0;
  int ties_ = 0;  // In a row.
  bool in_doubt_ = false;
  bool primary_has_lost_ = false;
  bool other_heard_ = true;  // Since it last lost. An outage counts once.
};

}  // namespace leash::robot
