// Turns robots' counts, each from its own boot, into totals that never fall.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "guard/refusal.h"
#include "ops/state.pb.h"
#include "units/units.h"

namespace leash::ops {

using WorkCounts = std::array<std::uint64_t, wire::VersionWork::Count_ARRAYSIZE>;

struct Totals {
  std::uint64_t driven_mm = 0;
  std::uint64_t wanting_ticks = 0;
  std::uint64_t fresh_ticks = 0;
  std::array<std::uint64_t, wire::Spent::Use_ARRAYSIZE> spent_ticks{};
  std::array<std::uint64_t, guard::kRefusalCount> refusals{};
};

// A robot adds only what it counts after it is first seen under an epoch: the rest was another
// relay's to count. Before a boot's first epoch there was no other relay.
class Odometer {
 public:
  // Forgets the robots that the relay no longer lists, and sets its `versions`.
  void see(Instant at, RelayState& relay);

  [[nodiscard]] const Totals& total() const { return total_; }

 private:
  struct Boot {
    std::uint32_t epoch = 1;
    std::uint64_t ticks = 0;
    Totals counts;
    std::map<std::uint64_t, WorkCounts> work;  // By `since_ticks`.
  };
  struct Version {
    WorkCounts counts{};
    WorkCounts before_order{};
    Instant seen;
  };

  void count_work(Instant now, const wire::Telemetry& telemetry, bool known, Boot& boot);
  void follow_rollouts(RelayState& relay);
  void list_versions(Instant now, RelayState& relay);

  Totals total_;
  std::map<std::string, Version> versions_;
  std::set<std::string> rollouts_;  // The orders for models that were in force at the last look.
  std::string rollout_;
  std::map<std::pair<std::string, std::uint64_t>, Boot> boots_;
};

}  // namespace leash::ops
