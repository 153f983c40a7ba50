// What the fake model answers, and how long it takes. It knows nothing of robots or frames, so it
// can also be served over a real protocol.
#pragma once

#include <cstdint>

#include "base/random.h"
#include "base/result.h"
#include "lab/scenario/scenario.h"
#include "server/model.h"
#include "wire/messages.pb.h"

namespace leash::lab {

// Work can stop only at multiples of `step`. This is the first, once it has run for `elapsed`.
constexpr Duration next_stop(Duration elapsed, Duration step) {
  return (elapsed + step - 1us) / step * step;
}

class FakePolicy {
 public:
  static constexpr int kSteps = 20;
  static constexpr Duration kStep = 100ms;
  static constexpr float kTooFast = 3;  // A spoilt value is so many times its limit.

  // `group` must outlive it.
  FakePolicy(const ServerGroup& group, const guard::Limits& limits, std::uint64_t seed,
             float too_fast = kTooFast);

  Duration draw_latency();
  // Velocities in m/s and rad/s, from the capture on. Reads the state and the instruction, and
  // fails if they give no pose or no goal. A bad_share of the answers are spoilt.
  Result<wire::ModelOutput> answer(const wire::Observation& observation, bool may_spoil = true);
  // The same for a whole call, with the group's flaws, at this time from the start of the run.
  server::ModelOutputs answer_call(std::span<const server::ModelRow> rows, Duration time,
                                   bool may_spoil = true);
  [[nodiscard]] bool runs_out_of_memory(std::size_t rows, Duration time) const;
  [[nodiscard]] const std::string& version(Duration time) const;
  // Empty if the group names none.
  [[nodiscard]] std::string load(Duration time) const;

 private:
  void spoil(wire::ModelOutput& output);

  const ServerGroup& group_;
  guard::Limits limits_;
  Random random_;
  std::uint64_t seed_;
  float too_fast_;
};

// kTooFast, or more if a group is faster than the fleet, so that no relay can fit such a plan.
float too_fast_for_all(const Scenario& scenario);

// Tells a bad_share answer from a good one.
bool is_spoilt(const wire::ModelOutput& output, const guard::Limits& limits);

}  // namespace leash::lab
