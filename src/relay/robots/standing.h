// What a relay knows of a robot by its name.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "relay/doubling.h"
#include "relay/robots/account.h"
#include "relay/robots/trust.h"
#include "relay/robots/usage.h"
#include "relay/robots/versions.h"
#include "wire/channel.h"

namespace leash::relay {

// A wrong answer, of which it is not yet known whether the server or the robot was at fault.
struct Charge {
  LinkId server{};
  Instant at;
};

// What outlasts a link, so that a new handshake gains a robot nothing.
struct Standing {
  // Its order or its pin has changed.
  void forgive() {
    trust.forgive();
    versions.forgive();
    charges.clear();
    wrong_tiers = 0;
    answered = false;
  }

  Trust trust;
  Versions versions;
  // Since its last good answer: the latest charges, and a bit for each tier that was wrong.
  boost::container::static_vector<Charge, 4> charges;
  std::uint64_t wrong_tiers = 0;
  Account account;
  Usage usage;
  bool rejected = false;  // The model rejected its last frame.
  std::uint32_t instruction = 0;
  bool answered = false;  // The model has answered that instruction.
  Doubling boots;
};

}  // namespace leash::relay
