// Asks a cluster's relays for their state.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "ops/http.h"
#include "ops/state.pb.h"
#include "units/units.h"

namespace leash::ops {

// A relay that nobody has heard for this long was retired.
inline constexpr Duration kRelayMissedFor = 10min;

struct Relays {
  std::vector<std::string> addresses;  // Where relays, or other watchers, serve HTTP.
  // Also ask each relay that these know of.
  bool follow = true;
  std::string site;  // The one to ask for, from a watcher of several.
};

struct Poll {
  States states;                                  // In order of name, each relay process once.
  std::vector<std::string> answered;              // Addresses.
  std::multimap<std::string, std::string> sites;  // Those that each address says it speaks for.
  bool from_region = false;  // A watcher of several sites gave only their names.
};

class Poller {
 public:
  explicit Poller(Relays relays) : given_(std::move(relays)) {}

  Poll ask() { return std::move(ask_all({this}).front()); }
  // All at once, on one thread, with a descriptor for each relay.
  static std::vector<Poll> ask_all(const std::vector<Poller*>& pollers);
  // That address has answered, or a relay that answered has listed it.
  [[nodiscard]] bool knows(const std::string& address) const;

 private:
  struct Learnt {
    std::string address;
    std::string http;  // Empty: as `address`.
    bool is_asked = false;
    int rounds_unheard = 0;
  };

  std::vector<std::string> not_yet_asked();
  void take_all(const std::string& address, const Replies& replies, Poll& round);
  void end_round(Poll& round);
  // False if the reply is no relay's or watcher's.
  bool take(const std::string& address, const std::string& reply, Poll& round);
  // Of the relay that the others know at a given address, which has never answered.
  [[nodiscard]] std::optional<std::string> name_at(const std::string& address) const;
  void learn_from(const RelayState& relay, bool to_ask);

  Relays given_;
  bool has_asked_ = false;
  std::map<std::string, std::string> names_;  // By address.
  std::map<std::string, Learnt> learnt_;      // By name.
  std::set<std::string> asked_;               // These two are of this round.
  std::set<std::string> heard_;
  std::set<std::string> ever_heard_;
  std::set<std::string> ever_answered_;  // Of the given addresses.
  std::set<std::string> missed_;  // The names and addresses that relays wait for, in this round.
};

}  // namespace leash::ops
