// What the pacer has decided about one robot. It starts afresh at each attachment.
#pragma once

#include <cstdint>
#include <optional>

#include "guard/units.h"

namespace leash::relay {

struct Pace {
  double need = 0;   // The slots that it takes to join its leases.
  double share = 0;  // The slots that it may have, on average. Below its need, it takes turns.
  std::optional<Duration> period;  // Between renewals, if its share is above its need.

  bool hopeless = false;  // No plan can be expected to drive it, so it gets only probes.

  double credit_s = 0;  // Server time that it is owed.
  double spent_s = 0;   // Not yet taken from its credit.
  Instant requested = Instant::min();
  Instant starved_since = kNever;  // Since a frame that was due found no slot.

  // Its present turn, or its last.
  bool in_turn = false;
  Instant began;
  Instant ended = Instant::min();
  double began_at_m = 0;
  std::uint32_t instruction = 0;
  bool owed_a_metre = false;  // The turn was ended, and not because the robot was stuck.
};

}  // namespace leash::relay
