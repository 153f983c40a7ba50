#include "robot/tally.h"

#include <cstdlib>

namespace leash::robot {

void Tally::add(Instant tick_start, const guard::Report& report, bool wanting) {
  constexpr std::uint64_t kMetre = 1'000'000;
  missed_ticks += static_cast<std::uint64_t>(report.skipped);
  if (wanting) ++wanting_ticks;
  if (!report.command) return;
  if (wanting && report.command->source == guard::Source::kPlan) ++fresh_ticks;

  const auto um =
      static_cast<std::uint64_t>(std::abs(report.command->velocity.linear_um_s) / kTicksPerSecond);
  if ((advanced_um + um) / kMetre > advanced_um / kMetre) waiting_since = tick_start;
  advanced_um += um;
  driven_um += um;
}

}  // namespace leash::robot
