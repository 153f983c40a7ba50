// When an order or a lift counts as confirmed, among a site's relays or an estate's voters.
// certainty.h has the other half of the bargain.
//
// A member may be wiped just after it has told of a save. So a save is known to stand only from
// when it is told, until the last greeting that the member echoes in the same boot. A change is
// confirmed once enough saves are known to have stood at one moment (journal/quorum.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "relay/orders/party.h"
#include "units/units.h"
#include "wire/orders.pb.h"

namespace leash::relay {

inline constexpr Duration kSaveHangsAfter = 3s;

// What one boot of a member has said.
struct Vote {
  std::uint32_t must_hear = 0;  // As in OrderMark.
  std::uint64_t boot = 0;
  BookVersion saved = 0;
  Instant echoed = Instant::min();  // When the greeting left.
};
using Votes = std::map<std::string, Vote>;  // Of all members.

// Over half of the members count, and fewer do not than any of those has promised to hear.
bool are_enough(const Votes& members, const std::function<bool(const Votes::value_type&)>& counts);

struct Confirmation {
  std::vector<wire::OrderReport::Holder> holders;
  std::string obstacle;  // Says why no save counts, and what the operator can do.

  // Sets the obstacle, and shows no holder to have saved.
  void refuse(std::string why);
};

class Confirmer {
 public:
  void want(BookVersion version) { wanted_ = std::max(wanted_, version); }
  [[nodiscard]] bool is_busy() const { return confirmed_ < wanted_; }
  // True if the members should be greeted at once, since their echoes would confirm a change.
  [[nodiscard]] bool review(Instant now, const Votes& members);
  // Of a member that is heard. A command takes any two that are SAVED for proof.
  void describe(BookVersion saved, BookVersion version, wire::OrderReport::Holder& holder) const;

 private:
  struct Told {
    std::uint64_t boot = 0;
    Instant at;
  };

  BookVersion wanted_ = 0;
  BookVersion sought_ = 0;  // It stays until it is confirmed, though the book may never rest.
  std::map<std::string, Told> told_;  // The saves of that version.
  BookVersion confirmed_ = 0;
};

}  // namespace leash::relay
