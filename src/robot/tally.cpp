#include "robot/tally.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace leash::robot {

void Tally::add(Instant tick_start, const guard::Report& report, bool wanting) {
  constexpr std::uint64_t kMetre = 1'000'000;
  missed_ticks += static_cast<std::uint64_t>(report.skipped);
  ticks += 1 + static_cast<std::uint64_t>(report.skipped);
  if (!report.only_held) {
    held_since.reset();
    if (wanting) ++wanting_ticks;
  } else {
    held_since = held_since.value_or(tick_start);
    if (waiting_since + kTickPeriod <= tick_start) waiting_since += kTickPeriod;
  }
  if (!report.command) return;
  if (wanting && report.command->source == guard::Source::kPlan) {
    ++fresh_ticks;
    if (std::exchange(last_plan, report.command->frame) != report.command->frame) ++plans;
  }

  const Velocity velocity = report.command->velocity;
  if (velocity == Velocity{}) return;
  driven_um += static_cast<std::uint64_t>(std::abs(velocity.linear_um_s) / kTicksPerSecond);
  since_metre_m *= std::polar(1.0, -velocity.angular_urad_s / 1e6 / kTicksPerSecond);
  since_metre_m += velocity.linear_um_s / 1e6 / kTicksPerSecond;
  const auto made_good_um =
      static_cast<std::uint64_t>(std::llround(std::abs(since_metre_m.real()) * 1e6));
  advanced_um = advanced_um / kMetre * kMetre + std::min(made_good_um, kMetre);
  if (made_good_um < kMetre) return;
  waiting_since = tick_start;
  since_metre_m = {};
}

}  // namespace leash::robot
