// What a relay does with other relays' messages.
#pragma once

#include "relay/peers/parts.h"

namespace leash::relay {

class RelayHandler {
 public:
  explicit RelayHandler(Parts& parts) : parts_(parts) {}

  // False if it is no message of a relay.
  bool on_message(Instant now, LinkId link, wire::Envelope& message);
  bool on_hubs_message(Instant now, LinkId link, const wire::Envelope& message);

 private:
  // Gives the slots that this relay has heard while the other has missed its servers.
  int compare_hearing(Instant now, const wire::Hello& hello);

  Parts& parts_;
};

}  // namespace leash::relay
