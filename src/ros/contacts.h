// Keeps in touch with the nodes that two instances of DDS have found, so that Dating can tell
// which of their messages a radio held back.
#pragma once

#include <netinet/in.h>

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "io/clock.h"
#include "ros/dating.h"
#include "ros/packet.h"
#include "ros/settings.h"

namespace leash::ros {

// Any thread may call it. `own` is the node that an instance is to others. The instance that takes
// what comes best-effort has no publishers, and so it is the one that pings.
class Contacts {
 public:
  Contacts(const io::Clock& clock, Discovery discovery);

  void on_node(PublisherId id, bool there, bool best_effort);
  // A reader has matched this publisher.
  void on_publisher(PublisherId id);
  void on_received(std::span<const Part> parts, in_addr_t from, PublisherId own, bool best_effort);
  // By the instance that pings.
  void on_sent(std::span<const Part> parts, const sockaddr_in& to);
  // Sends those that are due. Call it several times in Dating::kPingPeriod.
  void ping(PublisherId own);

  // As in Dating.
  [[nodiscard]] bool is_local(PublisherId id);
  [[nodiscard]] Origin date(const Origin& origin, Dating::Birth birth);

 private:
  struct Contact {
    std::optional<sockaddr_in> address;
    bool there = false;
    bool publishes = false;
    Instant pinged_at = kLongAgo;
  };

  Contact& find(PublisherId id);

  const io::Clock& clock_;
  const bool one_computer_;
  const std::vector<in_addr_t> own_addresses_;
  const Instant began_;
  std::mutex mutex_;
  Dating dating_;
  Publishers<Contact> contacts_;
};

}  // namespace leash::ros
