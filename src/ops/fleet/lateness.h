// Whether so many calls have lately been too slow that robots may well be crawling.
#pragma once

#include <cstdint>
#include <optional>

#include "ops/state.pb.h"

namespace leash::ops {

struct Lateness {
  std::uint64_t late = 0;
  std::uint64_t lost = 0;  // Those, and the calls that a newer one overtook before they were late.
  std::uint64_t calls = 0;
};

// A robot takes seconds to show that it creeps, and longer if it must wait for its turns. Its
// relay sees late answers at once.
std::optional<Lateness> unusual_lateness(const States& states);

}  // namespace leash::ops
