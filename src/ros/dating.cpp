#include "ros/dating.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace leash::ros {
namespace {

constexpr std::size_t kMostKept = 4096;
constexpr std::size_t kBoundsKept = 64;
// Answers and messages come by different sockets, so one can overtake the other by a little.
constexpr Duration kOvertaking = 100ms;
// A node gives the bridge up after 10 s. When they meet again it may send its history unasked.
constexpr Duration kLongSilence = 8s;
constexpr Duration kPingsMayFail = 1s;
constexpr Duration kLeastStep = 10ms;
constexpr Duration kLongestLocalDelay = 5s;
constexpr Duration kLongestDiscovery = 5s;

template <typename Entry>
Entry& find_heard(Publishers<Entry>& all, Instant now, PublisherId id) {
  Entry& entry = find_or_add(
      all, id, [](const Entry& one) { return one.heard_at; }, kMostKept);
  entry.heard_at = now;
  return entry;
}

}  // namespace

Instant Dating::Node::in_touch_at(Instant now) const {
  return std::max(echoed_at <= now - kOvertaking ? pinged : pinged_before,
                  met ? found_at : kLongAgo);
}

// Neither a wrong clock nor a few lost pings may stop a robot, or hide a queue. So a message took
// as long as the last ping did, and stamps show only how much longer it took than those since.
Instant Dating::Node::current_at(Instant now, Duration stamp, Instant after) {
  if (pinged == kLongAgo || after == kLongAgo) return kLongAgo;
  last_lead = stamp - now.time_since_epoch();
  shown_lead = std::max(std::min(shown_lead, stamp - after.time_since_epoch()), last_lead);
  lead =
      std::max(std::min(lead, stamp - after.time_since_epoch()), last_lead + (echoed_at - pinged));
  return std::clamp(Instant(stamp - lead), after, after + kPingsMayFail);
}

void Dating::Wall::see(Now now) {
  const Duration last =
      std::exchange(lead, now.wall.time_since_epoch() - now.own.time_since_epoch());
  if (lead + kLeastStep < last) stepped_back_at = now.own;
  most_lead = std::max(most_lead, lead);
}

Instant Dating::Wall::earliest(std::int64_t stamp_ns) const {
  const Duration stamp(stamp_ns / 1000);
  return Instant(stamp - (Instant(stamp - most_lead) <= stepped_back_at ? most_lead : lead));
}

Instant Dating::Wall::date(Instant now, const Origin& origin) const {
  Instant sent(Duration(origin.written_ns / 1000) - lead);
  // What comes best-effort waits only while the bridge is paused, which Attention sees.
  const bool odd = sent > now || sent < now - kLongestLocalDelay;
  if (odd && origin.live && origin.delivery == QosLevel::kBestEffort) return now;
  if (!origin.live || sent > now) sent = earliest(origin.written_ns);
  return sent <= now ? sent : kLongAgo;
}

void Dating::Bounds::add(std::uint64_t number, Instant after) {
  if (after <= written_after(number)) return;
  from[number] = after;
  if (from.size() > kBoundsKept) from.erase(from.begin());
}

Instant Dating::Bounds::written_after(std::uint64_t number) const {
  const auto next = from.upper_bound(number);
  return next == from.begin() ? kLongAgo : std::prev(next)->second;
}

void Dating::on_node(Now now, PublisherId id) {
  Node& node = find_heard(nodes_, now.own, node_of(id));
  wall_.see(now);
  // One that comes back may never have lost the bridge, and may have been writing all along.
  if (node.found_at == kLongAgo) {
    node.found_at = now.own;
    if (wall_.stepped_back_at > now.own - kLongestDiscovery) node.wall = wall_;
  }
  node.wall.see(now);
}

void Dating::on_local(Instant now, PublisherId id) {
  find_heard(nodes_, now, node_of(id)).local = true;
}

void Dating::on_remote(Instant now, PublisherId id, std::uint32_t address) {
  find_heard(nodes_, now, node_of(id)).address = address;
}

void Dating::on_echo(Instant now, PublisherId id, Instant pinged) {
  Node& node = find_heard(nodes_, now, node_of(id));
  if (pinged <= node.pinged) return;
  const Instant last = std::max(node.pinged, node.found_at);
  if (last < pinged - kLongSilence) node.may_have_lost_bridge_at = last + kLongSilence;
  node.pinged_before = node.in_touch_at(now);
  node.pinged = pinged;
  node.echoed_at = now;
  node.lead = std::min(node.lead, node.last_lead + (now - pinged));
}

void Dating::on_met(Instant now, PublisherId id) {
  find_heard(nodes_, now, node_of(id)).met = true;
}

void Dating::on_count(Instant now, PublisherId id, std::uint64_t written) {
  const Instant after = find_heard(nodes_, now, node_of(id)).in_touch_at(now);
  Publisher& publisher = find_heard(publishers_, now, id);
  if (written < publisher.highest) return;
  publisher.highest = written;
  publisher.counted_at = now;
  publisher.any.add(written + 1, after);
}

void Dating::on_message(Instant now, PublisherId id, std::uint64_t number, bool best_effort) {
  const Node& node = find_heard(nodes_, now, node_of(id));
  Publisher& publisher = find_heard(publishers_, now, id);
  // A message is sent again only when it is asked for, so not if nothing had told of it.
  if (!best_effort && number <= publisher.highest) return;
  publisher.highest = std::max(publisher.highest, number);
  // But a history may come before its publisher's count does.
  const bool no_history = best_effort || publisher.counted_at > node.may_have_lost_bridge_at;
  (no_history ? publisher.any : publisher.live).add(number, node.in_touch_at(now));
}

bool Dating::is_local(PublisherId id) const {
  const auto node = nodes_.find(node_of(id));
  return node != nodes_.end() && node->second.local;
}

Duration Dating::lead_of_computer(const Node& node) const {
  const Node* last = nullptr;
  for (const auto& [id, other] : nodes_) {
    if (other.address != node.address || other.shown_lead == Duration::min()) continue;
    if (last == nullptr || other.heard_at > last->heard_at) last = &other;
  }
  return last == nullptr ? wall_.lead : std::max(wall_.lead, last->shown_lead);
}

Origin Dating::date(Now now, Origin origin, Birth birth) {
  Node& node = find_heard(nodes_, now.own, node_of(origin.publisher));
  wall_.see(now);
  node.wall.see(now);
  const Duration stamp(origin.written_ns / 1000);
  const Publisher& publisher = find_heard(publishers_, now.own, origin.publisher);
  const Instant after =
      std::max(publisher.any.written_after(origin.number),
               origin.live ? publisher.live.written_after(origin.number) : kLongAgo);
  origin.arrived = now.own;
  origin.sent = kLongAgo;
  const Instant stamped(stamp - wall_.lead);
  const Instant created(Duration(birth.stamp_ns / 1000) - wall_.lead);
  if (after != kLongAgo) {
    origin.sent = std::min({stamped, after + kMostDoubt, now.own});
  } else if (created + kLongestDiscovery > node.found_at && stamped < now.own + kMostDoubt &&
             stamped < node.found_at + kLongestDiscovery) {
    // Nodes latch their word as they start, and no round trip can come before that.
    origin.sent = std::min(Instant(stamp - lead_of_computer(node)), node.found_at);
  }
  if (!node.local) origin.current_at = node.current_at(now.own, stamp, after);
  if (node.local) origin.sent = node.wall.date(now.own, origin);
  // This needs no clock: a node cannot write to a reader before they have found each other.
  if (origin.live || after != kLongAgo) origin.sent = std::max(origin.sent, node.found_at);
  const Duration lived = stamp - Duration(birth.stamp_ns / 1000);
  // Or else its clock has stepped back.
  const bool datable =
      origin.sent != kLongAgo && lived >= 0s && origin.sent - lived - kMostDoubt <= birth.known_at;
  origin.born = datable ? std::min(origin.sent - lived, birth.known_at) : kLongAgo;
  if (node.local) origin.born = std::min(origin.born, node.wall.earliest(birth.stamp_ns));
  return origin;
}

}  // namespace leash::ros
