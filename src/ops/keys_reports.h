// Asks every relay of a cluster which keys it has heard.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "keys/heard_keys.h"

namespace leash::ops {

// Asks the relays that serve HTTP at those addresses, and all that they know of. It is an Error if
// any does not say. The reports go by address.
Result<std::map<std::string, io::KeysReport>> ask_for_heard_keys(
    const std::vector<std::string>& addresses);

}  // namespace leash::ops
