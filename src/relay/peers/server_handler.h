// What a relay does with servers' offers and answers, and how it carries requests to them.
#pragma once

#include <set>
#include <utility>

#include "relay/peers/parts.h"

namespace leash::relay {

class ServerHandler {
 public:
  ServerHandler(Parts& parts, const wire::Network& network) : parts_(parts), network_(network) {}

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer);
  // False if it is no message of a server.
  bool on_message(Instant now, ServerLink& server, wire::Envelope& message);

  // No robot waits any longer for the calls of servers that it misses, here or at its next relay.
  void give_up_missed(Instant now);

  // Call it whenever the link's own next_timer() may have moved.
  void watch(ServerLink& server);
  void on_timer(Instant now);
  [[nodiscard]] Instant next_timer() const {
    return wakes_.empty() ? kNever : wakes_.begin()->first;
  }

 private:
  [[nodiscard]] bool is_cleared(const ServerLink& server) const {
    return network_.is_cleared(server.channel.link()) && !server.orders.may_know_more;
  }
  void on_offer(Instant now, ServerLink& server, wire::Offer& offer);
  void answer_offer(Instant now, ServerLink& server, const wire::Offer& offer);
  void give_up(Instant now, const ServerLink& server, const std::vector<Job>& jobs);
  void on_copy(Instant now, wire::Envelope& message);

  Parts& parts_;
  const wire::Network& network_;
  std::set<std::pair<Instant, LinkId>> wakes_;
};

}  // namespace leash::relay
