// Which robots each order in force binds, and what is not known of that.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "ops/fleet/region.h"

namespace leash::ops {

// A relay that is younger may have yet to hear of an order or a robot.
inline constexpr std::uint64_t kCatchesUpWithinMs = 5000;

// Of the robots that obey an order to record.
struct Recorders {
  std::size_t ended = 0;
  std::size_t waiting = 0;
  double mb_left = 0;
  double longest_s = 0;  // Of work, until the last has ended. Infinite while one has yet to begin.
};

struct InForce {
  const wire::Order* order = nullptr;
  std::size_t obeying = 0;
  std::size_t unplaced = 0;  // Of those. An area binds them for want of a position.
  Recorders recorders;
  std::vector<std::string> others;
  std::size_t overridden = 0;  // Robots that follow one of these later orders for a model.
  std::set<std::string> overriders;
  std::set<std::string> uncounted;  // Relays or sites, which may have more robots.
  std::set<std::string> unmatched;  // Its names and patterns that fit no robot.
  std::set<std::string> lacking;    // Relays, or sites, that steer without it.
  bool is_stale = false;            // It was in force when a relay last knew.
  bool spares_customers = false;    // A zone's own key gave it.
  std::set<std::string> spared;     // The hubs of other zones, unless it is for them too.
  // These two are only of a region.
  std::set<std::string> sites;
  std::set<std::string> unknown_at;
};

// Both give the oldest first. They point into what they are made from.
std::vector<InForce> in_force(const Overview& fleet);
std::vector<InForce> in_force(const std::vector<SiteSums>& sites);

bool knows_its_orders(const SiteSums& site);

}  // namespace leash::ops
