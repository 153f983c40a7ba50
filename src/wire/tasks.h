// Which tasks a server offers to plan for.
#pragma once

#include "wire/server.pb.h"

namespace leash::wire {

constexpr bool includes(Offer::Tasks tasks, bool has_goal) {
  return tasks != (has_goal ? Offer::WITHOUT_GOAL : Offer::WITH_GOAL);
}

}  // namespace leash::wire
