#include "ros/contacts.h"

#include <algorithm>

#include "ros/introducer.h"
#include "ros/sockets.h"

namespace leash::ros {
namespace {

constexpr std::size_t kMaxContacts = 4096;
// A ping's number is its time, in these. They last for three years.
constexpr Duration kPingUnit = 50ms;
// A node may create a publisher and write at once. But a shared domain can have hundreds of nodes.
constexpr Duration kIdlePingPeriod = 3s;

}  // namespace

Contacts::Contacts(const io::Clock& clock, Discovery discovery)
    : clock_(clock),
      one_computer_(discovery != Discovery::kSubnet),
      own_addresses_(network_addresses()),
      began_(clock.now()) {}

Contacts::Contact& Contacts::find(PublisherId id) {
  return find_or_add(
      contacts_, node_of(id), [](const Contact& one) { return one.there; }, kMaxContacts);
}

void Contacts::on_node(PublisherId id, bool there, bool best_effort) {
  const std::lock_guard lock(mutex_);
  if (there) dating_.on_node({clock_.now(), clock_.wall()}, id);
  if (best_effort) find(id).there = there;
}

void Contacts::on_publisher(PublisherId id) {
  const std::lock_guard lock(mutex_);
  find(id).publishes = true;
}

void Contacts::on_received(std::span<const Part> parts, in_addr_t from, PublisherId own,
                           bool best_effort) {
  const std::lock_guard lock(mutex_);
  const Instant now = clock_.now();
  // The kernel drops a packet from the network that claims one of these addresses.
  const bool local = one_computer_ || ntohl(from) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET ||
                     std::ranges::count(own_addresses_, from) > 0;
  for (const Part& part : parts) {
    const bool addressed = part.to == own && own != PublisherId{};
    if (!local) dating_.on_remote(now, part.from, from);
    if (local) {
      dating_.on_local(now, part.from);
    } else if (part.kind == Part::Kind::kMessage) {
      dating_.on_message(now, part.from, part.number, best_effort);
    } else if (part.kind == Part::Kind::kCount) {
      dating_.on_count(now, part.from, part.number);
    } else if (part.kind == Part::Kind::kEcho && addressed && part.number > 0) {
      // The other instance's list is real, and goes only to nodes that it has found.
      dating_.on_met(now, part.from);
      if (!best_effort || part.number > static_cast<std::uint64_t>((now - began_) / kPingUnit))
        continue;
      dating_.on_echo(now, part.from, began_ + static_cast<std::int64_t>(part.number) * kPingUnit);
    }
  }
}

// Of a node's addresses, Cyclone has chosen one that it can reach.
void Contacts::on_sent(std::span<const Part> parts, const sockaddr_in& to) {
  if (IN_MULTICAST(ntohl(to.sin_addr.s_addr))) return;
  const std::lock_guard lock(mutex_);
  for (const Part& part : parts) {
    if (part.to != PublisherId{}) find(part.to).address = to;
  }
}

void Contacts::ping(PublisherId own) {
  const std::lock_guard lock(mutex_);
  const auto number = static_cast<std::uint32_t>((clock_.now() - began_) / kPingUnit);
  const Instant now = began_ + number * kPingUnit;
  for (auto& [id, contact] : contacts_) {
    if (!contact.there || !contact.address || dating_.is_local(id)) continue;
    const Duration period = contact.publishes ? Dating::kPingPeriod : kIdlePingPeriod;
    if (contact.pinged_at > now - period) continue;
    contact.pinged_at = now;
    send_apart(ros::ping(own, id, number), *contact.address);
  }
}

bool Contacts::is_local(PublisherId id) {
  const std::lock_guard lock(mutex_);
  return dating_.is_local(id);
}

Origin Contacts::date(const Origin& origin, Dating::Birth birth) {
  const std::lock_guard lock(mutex_);
  return dating_.date({clock_.now(), clock_.wall()}, origin, birth);
}

}  // namespace leash::ros
