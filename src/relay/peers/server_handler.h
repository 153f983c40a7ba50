// What a relay does with servers' offers and answers, and how it carries requests to them.
#pragma once

#include <set>

#include "relay/peers/parts.h"

namespace leash::relay {

class ServerHandler {
 public:
  ServerHandler(Parts& parts, const wire::Network& network) : parts_(parts), network_(network) {}

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  // False if it is no message of a server.
  bool on_message(Instant now, ServerLink& server, wire::Envelope& message);

  // The server's requests may be going in parts, so carry() will see to them.
  void watch_courier(const ServerLink& server);
  void carry(Instant now);
  [[nodiscard]] Instant next_carry() const { return next_carry_; }

 private:
  [[nodiscard]] bool is_cleared(const ServerLink& server) const {
    return network_.is_cleared(server.channel.link());
  }
  void on_offer(Instant now, ServerLink& server, wire::Offer& offer);
  void answer_offer(Instant now, ServerLink& server, const wire::Offer& offer);
  void on_copy(Instant now, wire::Envelope& message);

  Parts& parts_;
  const wire::Network& network_;
  std::set<LinkId> carrying_;
  Instant next_carry_ = kNever;
};

}  // namespace leash::relay
