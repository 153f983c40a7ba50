// Checks that a fleet drives again after its faults: one that stands still keeps every promise.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/scenario.h"
#include "lab/sim/simulate.h"

namespace leash::search {

inline constexpr Duration kFleetRecoversWithin = 2s;
inline constexpr Duration kEachRecoversWithin = 5s;

class Recovery final : public sim::Onlooker {
 public:
  // `scenario` must outlive it, and each of its faults must end.
  explicit Recovery(const lab::Scenario& scenario);

  void see(lab::NodeIndex robot, const records::Motor& motor) override;
  void see(lab::NodeIndex robot, const records::Trip& trip) override;
  void see(const records::Life& life) override;

  // After the run: a sentence, unless both of these hold. Within kFleetRecoversWithin, plans drive
  // at least half as many robots as want to move and the pool can keep going. If the pool can keep
  // all going, then within kEachRecoversWithin plans drive every robot that wants to move.
  [[nodiscard]] std::optional<std::string> shortfall() const;

 private:
  struct Span {
    Duration from;
    Duration to;
  };
  struct Robot {
    std::vector<Span> driven;
    std::vector<Span> wanting;

    [[nodiscard]] bool driven_in(Span span) const;
    [[nodiscard]] bool wanting_throughout(Span span) const;
  };

  const lab::Scenario& scenario_;
  Duration calm_from_;
  std::vector<Robot> robots_;
};

}  // namespace leash::search
