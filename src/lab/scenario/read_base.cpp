#include <cmath>

#include "lab/scenario/keys.h"

namespace leash::lab {

void read_base(config::Table& table, RobotGroup& group) {
  using Kind = BaseSpec::Kind;
  BaseSpec& base = group.base;
  guard::Limits& limits = group.limits;
  base.kind = table.choice("base", Kind::kDeadlines,
                           {{"deadlines", Kind::kDeadlines},
                            {"timeout", Kind::kTimeout},
                            {"stamped", Kind::kStamped},
                            {"keeper", Kind::kKeeper}});
  if (base.kind == Kind::kKeeper) {
    base.link = table.duration("base_link_ms", 1ms, {0, 20});
    base.drift_ppm = static_cast<std::int32_t>(std::ceil(read_drift_ppm(table)));
  } else if (table.has("base_link_ms")) {
    table.refuse("base_link_ms", "has no effect without base = \"keeper\"; set that, or remove it");
  }
  if (base.kind != Kind::kTimeout && base.kind != Kind::kStamped) return;

  base.timeout = limits.base.timeout;
  if (base.timeout == 0ms) {
    return table.refuse("base", "needs a timeout; write base_timeout_ms = 50 under [limits]");
  }
  // A robot's config states the longest that its base keeps to a command.
  if (base.kind == Kind::kStamped) limits.base.timeout += BaseSpec::kLooksEvery;
  limits = guard::without_deadlines(limits);
  if (limits.base.timeout > std::min(limits.expire_after, guard::kStopWithin) - kTickPeriod &&
      base.kind == Kind::kStamped) {
    table.refuse("base",
                 "looks only every 10 ms, so base_timeout_ms must be at most 270, and at least 30 "
                 "below expire_after_ms");
  }
}

}  // namespace leash::lab
