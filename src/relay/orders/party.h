// What a relay knows of the orders at the far end of one link.
#pragma once

#include <cstdint>
#include <optional>

#include "orders/order.h"
#include "relay/feed.h"

namespace leash::relay {

// Counts the changes to a relay's book since the relay started.
using BookVersion = std::uint64_t;

struct OrderParty {
  bool speaks = false;  // Release 0.4.0 knows no orders.
  bool sure = false;
  bool may_know_more = false;  // Than this relay does.
  std::uint64_t taken = 0;     // The digest of the last of its books that the relay has seen.
  BookVersion has = 0;
  std::uint64_t edition_sent = 0;
  Feed feed;
};

struct RobotOrders : OrderParty {
  bool withheld = false;  // It gets no plans.
  bool held = false;      // As far as the relay can tell.
  bool says_held = false;
  bool slowing = false;
  std::uint64_t fault = 0;
  std::optional<orders::Id> outside_of;  // These two are as in its mark.
  std::optional<wire::OrderMark::Binding> binding;
  // What the book of version `reviewed` has for this robot.
  BookVersion reviewed = 0;
  BookVersion needs = 0;
  bool held_anywhere = false;
  bool held_in_areas = false;
  bool has_areas = false;
};

}  // namespace leash::relay
