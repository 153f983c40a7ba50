// One end of one link, and its sessions. See bundles.h.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wire/network.h"
#include "wire/routes/route.h"
#include "wire/routes/route_choice.h"
#include "wire/transport/arrivals.h"

namespace leash::wire {

class DialledBundle {
 public:
  // Dials by every interface.
  DialledBundle(Sessions& sessions, std::string site, std::string address);

  // True if the link is up with this session. `takes_probes` is false on an archive's link, which
  // has one interface and carries only lists of keys.
  bool on_dialled(LinkId session, const std::string& relay, bool takes_probes);
  void send(std::string_view bytes);
  // False if it has already come by another route.
  bool on_datagram(Instant now, LinkId session, std::string_view datagram);
  void on_probe(Instant now, LinkId session, const Probe& answer);
  void on_timer(Instant now);

  [[nodiscard]] bool has(LinkId session) const { return index_of(session) < legs_.size(); }
  [[nodiscard]] std::vector<LinkId> sessions() const;
  [[nodiscard]] InterfaceUse interface_use() const;

 private:
  struct Leg : Route {
    Instant heard = kNever;  // Or came up. kNever while it is dialled.
    bool joins = true;
    bool astray = false;  // By this interface, the address leads to another relay.
    MarkTrial trial;
  };

  [[nodiscard]] std::size_t index_of(LinkId session) const;
  [[nodiscard]] bool has_several() const { return legs_.size() > 1; }
  void tend(Instant now);
  void probe(Instant now, std::size_t index);
  void send_load(Instant now, std::string_view bytes);
  void send_timed(Instant now, std::size_t index);

  Sessions& sessions_;
  std::string site_;
  std::string address_;
  std::string relay_;      // Its name, once the link is up.
  std::vector<Leg> legs_;  // One for each interface.
  RouteChoice choice_;
  std::uint64_t token_ = 0;
  bool takes_probes_ = false;
  bool relay_has_token_ = false;
  Instant came_up_;
  Instant heard_ = Instant::min();  // By any route.
  Arrivals arrivals_;
  std::string load_;  // The newest that was timed.
};

// A relay needs one only for a dialler that has several interfaces, or wants no marks.
class AcceptedBundle {
 public:
  // `first` is from the session with which the link came up.
  AcceptedBundle(Sessions& sessions, LinkId link, const Probe& first);

  [[nodiscard]] bool admits(const Probe& probe) const {
    return token_ != 0 && probe.bundle() == token_;
  }
  // Gives the session that the interface had before, if any.
  LinkId join(LinkId session, std::size_t interface);
  void send(std::string_view bytes) const;
  // False if it has already come by another route.
  bool on_datagram(Instant now, LinkId session, std::string_view datagram);
  void on_probe(LinkId session, const Probe& probe);

  [[nodiscard]] std::vector<LinkId> sessions() const;
  // Of the dialler's interfaces. The dialler misses one that still hears, but cannot send.
  [[nodiscard]] InterfaceUse interface_use() const;

 private:
  struct Leg : Route {
    Instant heard = kNever;
    Arrivals arrivals;
    Probe awaited;
    std::uint32_t lacking = 0;  // The datagrams until that is answered.
  };

  Sessions& sessions_;
  std::uint64_t token_;
  std::vector<Leg> legs_;  // By the dialler's interface. Some may have no session.
  Instant heard_;          // By any route.
  Arrivals arrivals_;
};

}  // namespace leash::wire
