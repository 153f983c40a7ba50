// One picture of the whole fleet, from what its relays say round after round.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "guard/units.h"
#include "ops/fleet.h"
#include "ops/survey.h"
#include "ops/verdict.h"

namespace leash::ops {

class Picture {
 public:
  struct Sample {
    Instant at;
    double unix_s = 0;
    Figures figures;
  };

  Picture() = default;
  Picture(const Picture&) = delete;
  Picture& operator=(const Picture&) = delete;

  // `now` rises from call to call, and `unix_s` only labels the history.
  void update(Instant now, double unix_s, Round round);

  // These hold until the next update.
  [[nodiscard]] const Round& round() const { return round_; }
  [[nodiscard]] const Fleet& fleet() const { return *fleet_; }
  [[nodiscard]] const std::vector<Finding>& findings() const { return findings_; }
  [[nodiscard]] const std::deque<Sample>& history() const { return history_; }
  // From which another Picture comes to the same verdict.
  [[nodiscard]] States states() const;

 private:
  Round round_;
  Roster roster_;
  std::unique_ptr<Fleet> fleet_ = std::make_unique<Fleet>(round_.states, roster_);
  std::vector<Finding> findings_ = judge(*fleet_);
  std::deque<Sample> history_;
};

}  // namespace leash::ops
