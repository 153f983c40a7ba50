// What came of an errand, for people and for programs.
#pragma once

#include "control_room/operator.h"
#include "orders/messenger.h"

namespace leash::control_room {

struct Round {
  orders::Errand errand;
  std::vector<orders::Findings> sites;
  std::vector<std::string> warnings;  // The network's, such as of a wrong key.
  enum class Miss : std::uint8_t { kLacked, kNamesake };
  std::map<std::string, Miss>
      beyond_key;              // Sites that it was meant for, and that the key may lack.
  std::string needed_version;  // A site that has no server of it stands under the order.
};

Reply reply_to_change(const Round& round);
// The relays could not say what is in force, or none has taken the change.
Reply reply_to_no_change(const Round& reading);
// Without `copied`, no site has caught up.
Reply reply_to_repeat(const wire::Order& order, const Round& reading,
                      const std::optional<Round>& copied);
Reply reply_to_list(const Round& reading);

}  // namespace leash::control_room
