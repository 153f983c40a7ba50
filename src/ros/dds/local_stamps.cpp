#include "ros/dds/local_stamps.h"

#include <algorithm>
#include <utility>

#include "ros/dds/reach.h"

namespace leash::ros {
namespace {

constexpr std::size_t kMostNodes = 4096;
constexpr Duration kLeastStep = 10ms;
constexpr Duration kLongestDelay = 5s;
// DDS's threads may tell of a message a little before they tell of its publisher.
constexpr Duration kOvertaking = 400ms;

}  // namespace

void LocalStamps::Wall::see(Now now) {
  const Duration last =
      std::exchange(lead, now.wall.time_since_epoch() - now.own.time_since_epoch());
  if (lead + kLeastStep < last) stepped_back_at = now.own;
  most_lead = std::max(most_lead, lead);
}

Instant LocalStamps::Wall::earliest(std::int64_t stamp_ns) const {
  const Duration stamp(stamp_ns / 1000);
  return Instant(stamp - (Instant(stamp - most_lead) <= stepped_back_at ? most_lead : lead));
}

Instant LocalStamps::Wall::sent(Instant now, const Origin& origin, bool live) const {
  Instant sent(Duration(origin.written_ns / 1000) - lead);
  // What comes best-effort waits only while the bridge is paused, which Attention sees.
  const bool odd = sent > now || sent < now - kLongestDelay;
  if (odd && live && origin.delivery == QosLevel::kBestEffort) return now;
  if (!live || sent > now) sent = earliest(origin.written_ns);
  return sent <= now ? sent : kLongAgo;
}

LocalStamps::Node& LocalStamps::find(Instant now, PublisherId id) {
  Node& node = find_or_add(
      nodes_, node_of(id), [](const Node& one) { return one.heard_at; }, kMostNodes);
  node.heard_at = now;
  return node;
}

void LocalStamps::on_node(Now now, PublisherId id) {
  Node& node = find(now.own, id);
  wall_.see(now);
  // One that comes back may never have lost the bridge, and may have been writing all along.
  if (node.found_at == kLongAgo) {
    node.found_at = now.own;
    if (wall_.stepped_back_at > now.own - kLongestDiscovery) node.wall = wall_;
  }
  node.wall.see(now);
}

Origin LocalStamps::read(Now now, Origin origin, Birth birth, bool live) {
  Node& node = find(now.own, origin.publisher);
  wall_.see(now);
  node.wall.see(now);
  origin.sent = node.wall.sent(now.own, origin, live);
  // A node cannot write to a reader before they have found each other.
  if (live) origin.sent = std::max(origin.sent, node.found_at);
  const Duration lived(origin.written_ns / 1000 - birth.stamp_ns / 1000);
  // Or else the clock has stepped back.
  if (origin.sent != kLongAgo && lived >= 0s &&
      origin.sent - lived - kOvertaking <= birth.known_at) {
    origin.born =
        std::min({origin.sent - lived, birth.known_at, node.wall.earliest(birth.stamp_ns)});
  }
  return origin;
}

}  // namespace leash::ros
