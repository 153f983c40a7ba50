// The random fleets that the search draws, and what it holds them to.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace leash::search {

// Each also asks that no promise breaks. Those for which compares() is true compare two runs or two
// groups.
enum class Property : std::uint8_t {
  kRecovery,
  kLateRobots,
  kUselessServers,
  kOneMoreServer,
  kLaterExpiry,
  kBadRelay,
  kPinnedRobots,
  kBatching,
  kBadServer,
  kRadiosAndPlaces,
  kOrders,
  kPods,
  kPooling,
  kBadGpu,
  kPersons,
  kHubs
};

inline constexpr std::array<std::string_view, 16> kPropertyNames = {
    "recovery",     "late-robots",       "useless-servers", "one-more-server",
    "later-expiry", "bad-relay",         "pinned-robots",   "batching",
    "bad-server",   "radios-and-places", "orders",          "pods",
    "pooling",      "bad-gpu",           "persons",         "hubs"};
// Those that follow the first.
inline constexpr std::size_t kComparisons =
    static_cast<std::size_t>(Property::kRadiosAndPlaces) - 1;

constexpr bool compares(Property property) {
  return (property != Property::kRecovery && property < Property::kRadiosAndPlaces) ||
         (property > Property::kPods && property < Property::kPersons);
}

constexpr std::string_view name_of(Property property) {
  return kPropertyNames[static_cast<std::size_t>(property)];
}

// A scenario file, in parts that can be left out.
struct Trial {
  std::string fleet;
  std::vector<std::string> faults;  // And orders.

  // Of a file whose faults and orders are its last tables.
  static Trial from_text(const std::string& text);
  [[nodiscard]] std::string text() const;
  // It keeps only the orders that are never lifted.
  [[nodiscard]] Trial without_faults() const;
};

// Every fault ends, and the fleet then has time enough to show that it recovers.
// For a property that compares nothing.
Trial draw_trial(std::uint64_t seed, Property property = Property::kRecovery);
Trial draw_order_trial(std::uint64_t seed, Property property = Property::kOrders);

// Groups that only the variant has.
inline constexpr std::string_view kLateRobots = "late";
inline constexpr std::string_view kUselessServers = "useless";
// A group of robots that is in all else like kUsualRobots.
inline constexpr std::string_view kPinnedRobots = "pinned";
inline constexpr std::string_view kUsualRobots = "pickers";

// Two scenario files, with no seed: a fleet, and the same with a change that should cost it little.
struct Pair {
  Property property = Property::kLateRobots;
  std::string reference;  // Empty for kPinnedRobots, which compares two groups of the variant.
  std::string variant;
  std::string change;  // In words.
};

// For a property that compares.
Pair draw_pair(Property property, std::uint64_t seed);

}  // namespace leash::search
