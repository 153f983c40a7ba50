#include "lab/scenario/fault.h"

namespace leash::lab {

std::int64_t Fault::in_force(Duration time) const {
  const auto made_by = [&](Duration moment) -> std::int64_t {
    if (moment < at) return 0;
    return every > Duration::zero() ? 1 + (moment - at) / every : 1;
  };
  return made_by(time) - (lasts ? made_by(time - *lasts) : 0);
}

}  // namespace leash::lab
