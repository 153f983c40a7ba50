// Tells which messages are old. A broker that is bridged to another passes on what that one has
// retained, with no flag to say so, each time that their link comes up.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace leash::vda5050 {

class Replays {
 public:
  static constexpr std::size_t kKept = 32;  // For each topic.

  // True if the same bytes are among those that are kept, or if `timestamp` is before all of
  // theirs. It is then kept too, so a fleet manager whose clock was set back loses only one
  // message.
  bool is_old(std::string_view topic, std::string_view text, const std::string& timestamp);

  [[nodiscard]] std::string save() const;
  // An empty text is a first start. After a failure, each topic's first message counts as old.
  Result<> load(const Result<std::string>& saved);

 private:
  using Heard = std::pair<std::string, std::uint64_t>;  // A timestamp, and a hash of the whole.

  std::map<std::string, std::deque<Heard>> topics_;
  bool was_lost_ = false;
};

}  // namespace leash::vda5050
