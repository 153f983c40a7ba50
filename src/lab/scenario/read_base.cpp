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
    limits.base.kind = guard::BaseContract::Kind::kKeeper;
    base.link = table.duration("base_link_ms", 1ms, {0, 20});
    base.drift_ppm = static_cast<std::int32_t>(std::ceil(read_drift_ppm(table)));
  } else if (table.has("base_link_ms")) {
    table.refuse("base_link_ms", "has no effect without base = \"keeper\"; set that, or remove it");
  }
  if (base.kind == Kind::kStamped) {
    base.has_limiter = table.boolean("base_limiter", true);
  } else if (table.has("base_limiter")) {
    table.refuse("base_limiter",
                 "has no effect without base = \"stamped\"; set that, or remove it");
  }
  if (base.kind != Kind::kTimeout && base.kind != Kind::kStamped) return;

  base.timeout = limits.base.timeout;
  if (base.timeout == 0ms) {
    return table.refuse("base", "needs a timeout; write base_timeout_ms = 50 under [limits]");
  }
  limits = base.kind == Kind::kStamped
               ? guard::with_stamped_deadlines(limits, BaseSpec::kLooksEvery)
               : guard::without_deadlines(limits);
}

}  // namespace leash::lab
