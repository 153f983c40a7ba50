// What a relay knows of the orders at the far end of one link.
#pragma once

#include <cstdint>
#include <optional>

#include "orders/book.h"
#include "relay/feed.h"

namespace leash::relay {

// Counts the changes to a relay's book since the relay started.
using BookVersion = std::uint64_t;

struct OrderParty {
  bool speaks = false;  // It has sent its first mark.
  bool sure = false;
  bool may_know_more = false;  // Than this relay does.
  std::uint64_t taken = 0;     // The digest of the last of its books that the relay has seen.
  BookVersion has = 0;
  std::uint64_t edition_sent = 0;
  orders::Book foreign_lifts;  // Its own, under a seal that this relay cannot check.
  Feed feed;
  std::uint64_t hurried_for = 0;  // A digest of the orders that it could not wait for.
};

struct RobotOrders : OrderParty {
  bool is_informed = false;  // The relay steers, and the robot can obey all its orders for it.
  bool withheld = false;     // It gets no model's plans.
  bool held = false;         // As far as the relay can tell.
  bool says_held = false;
  bool slowing = false;
  std::uint64_t fault = 0;
  Instant fault_heard;  // For the first time.
  struct Clear {
    wire::History::Entry entry;
    Instant until;
  };
  std::optional<Clear> clear;            // The last for an area that it was sent.
  std::optional<orders::Id> outside_of;  // These two are as in its mark.
  std::optional<wire::OrderMark::Binding> binding;
  // What the book of version `reviewed` has for this robot.
  BookVersion reviewed = 0;
  BookVersion needs = 0;
  int holds_anywhere = 0;
  bool held_in_areas = false;
  bool has_areas = false;
  bool has_lifted_one = false;
};

}  // namespace leash::relay
