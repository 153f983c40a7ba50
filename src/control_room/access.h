// An operator's key, and the relays that it leads to.
#pragma once

#include "control_room/operator.h"
#include "keys/keys.h"
#include "orders/messenger.h"

namespace leash::control_room {

struct Access {
  io::NodeKey key;
  orders::Seeds seeds;
};

Result<Access> access_of(const Operator& caller);

}  // namespace leash::control_room
