// How a pod divides its time among the relays that ask for it.
//
// Sites come first, in four rounds: their reserves; half of what they ask of their plans; all that
// they ask; and what is left over. Only a relay knows how much of its site's plan it spends at
// other pods. So the first two rounds are weighed by the keys alone, and no lie takes those from a
// site. A site's relays then share its part by their robots' weight.
#pragma once

#include <span>

#include "wire/site.h"

namespace leash::server {

struct Claim {
  const wire::Site* site = nullptr;
  // These are the relay's word.
  double slots = 0;
  double weight = 0;      // Of the robots that those are for.
  double site_wants = 0;  // Of all shared servers.

  // divide() sets these.
  double credit = 0;
  double site_credit = 0;
  bool capped = false;  // Its site has all that it may.
};

void divide(double slots, std::span<Claim> claims);

}  // namespace leash::server
