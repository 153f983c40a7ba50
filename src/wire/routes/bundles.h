// Makes a node's links from DTLS sessions, for real sockets and the simulator alike.
//
// A node with several interfaces dials by each. The first session to come up is the link, and the
// others join it. Small messages then go by all of them, and the first copy counts. Frames go by
// the quickest: see route_choice.h. Each session also finds whether its path carries marked
// packets. The node above sees one link, so a change of radio needs no new epoch.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "wire/network.h"
#include "wire/routes/sessions.h"

namespace leash::wire {

class AcceptedBundle;
class DialledBundle;

// An accepted link has the id of its first session, and so has any link of a node with one
// interface. A link ends with any of its sessions.
class Bundles {
 public:
  explicit Bundles(Sessions& sessions);
  ~Bundles();

  // These four are as in Network.
  LinkId dial(const std::string& site, const std::string& address);
  void close(LinkId link);
  void send(LinkId link, std::string_view bytes);
  [[nodiscard]] InterfaceUse interface_use(LinkId link) const;

  // Gives the link that has come up with that session, if one has.
  std::optional<LinkId> on_dialled(LinkId session, const std::string& relay, bool takes_probes);
  // An accepted session whose first datagram does this is no link of its own.
  static bool asks_to_join(std::string_view datagram);
  // `link` is the one that the same node has up. False if the session does not belong to it.
  bool join(LinkId session, LinkId link, std::string_view datagram);
  // Gives the link on which the node is to get the datagram, unless it is a copy or a probe.
  std::optional<LinkId> on_datagram(Instant now, LinkId session, std::string_view datagram);
  void on_timer(Instant now);

  [[nodiscard]] LinkId link_of(LinkId session) const;
  [[nodiscard]] std::vector<LinkId> sessions_of(LinkId link) const;

 private:
  void on_probe(Instant now, LinkId session, LinkId link, std::string_view datagram);

  Sessions& sessions_;
  std::map<LinkId, std::unique_ptr<DialledBundle>> dialled_;
  std::unordered_map<LinkId, std::unique_ptr<AcceptedBundle>> accepted_;
  std::unordered_map<LinkId, LinkId> joined_;  // The link of each accepted session that joined one.
};

}  // namespace leash::wire
