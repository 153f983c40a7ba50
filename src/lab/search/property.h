// What the search holds a random fleet to.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace leash::search {

// Each also asks that no promise breaks. All but the first compare two runs or two groups.
enum class Property : std::uint8_t {
  kRecovery,
  kLateRobots,
  kUselessServers,
  kOneMoreServer,
  kLaterExpiry,
  kBadRelay,
  kPinnedRobots,
  kBatching
};

inline constexpr std::array<std::string_view, 8> kPropertyNames = {
    "recovery",     "late-robots", "useless-servers", "one-more-server",
    "later-expiry", "bad-relay",   "pinned-robots",   "batching"};

constexpr std::string_view name_of(Property property) {
  return kPropertyNames[static_cast<std::size_t>(property)];
}

}  // namespace leash::search
