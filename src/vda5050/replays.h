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
#include "base/time.h"

namespace leash::vda5050 {

inline constexpr double kRecentS = 5;

// Whether that timestamp is so near to `now`. False if it cannot be read.
bool is_within(double seconds, const std::string& timestamp, WallTime now);

class Replays {
 public:
  static constexpr std::size_t kKept = 32;  // For each topic.

  // True if the same bytes are among those that are kept. Once some have had to go, also if
  // `timestamp` is before most of theirs, unless it is within 5 s: a clock may have been set back.
  bool is_old(std::string_view topic, std::string_view text, const std::string& timestamp,
              WallTime now);

  [[nodiscard]] std::string save() const;
  // An empty text is a first start. After a failure, a topic's messages are old until one is
  // recent.
  Result<> load(const Result<std::string>& saved);

 private:
  using Heard = std::pair<std::string, std::uint64_t>;  // A timestamp, and a hash of the whole.

  std::map<std::string, std::deque<Heard>> topics_;
  bool was_lost_ = false;
};

}  // namespace leash::vda5050
