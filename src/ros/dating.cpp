#include "ros/dating.h"

#include <algorithm>

#include "ros/publishers.h"

namespace leash::ros {
namespace {

constexpr std::size_t kMaxNodes = 4096;
// Clocks that differ by no more than this agree.
constexpr Duration kClockSlack = 500ms;
// A clock's lead may be greater than a message shows that waited in a queue. That has drained by
// this time, and a quicker one has shown more.
constexpr Duration kDrainTime = 5s;
// No radio holds every message back for this long, so the node's clock has been set back.
constexpr Duration kLongestDelay = 60s;

Duration wall_lead(Dating::Now now) {
  return now.wall.time_since_epoch() - now.own.time_since_epoch();
}

}  // namespace

Dating::Node& Dating::find(Instant now, PublisherId id) {
  Node& node = find_or_add(
      nodes_, node_of(id), [](const Node& one) { return one.heard_at; }, kMaxNodes);
  node.heard_at = now;
  return node;
}

void Dating::on_node(Now now, PublisherId id, std::int64_t stamp_ns) {
  // One that comes back may never have lost the bridge, and may have been writing all along.
  const bool known = nodes_.contains(node_of(id));
  Node& node = find(now.own, id);
  if (!known) node.found_at = now.own;
  learn(now, node, Duration(stamp_ns / 1000), false);
}

void Dating::learn(Now now, Node& node, Duration stamp, bool live) {
  const Duration shown = stamp - now.own.time_since_epoch();
  const bool slower = node.lead && shown < *node.lead - kClockSlack;
  if (slower && !live) return;
  node.slower_since = slower ? std::min(node.slower_since, now.own) : kNever;
  if (slower && now.own - node.slower_since > kLongestDelay) {
    node.lead.reset();
    node.slower_since = kNever;
  }
  if (shown > std::max(node.lead.value_or(Duration::min()), wall_lead(now)) + kClockSlack) {
    node.trusted_from = now.own + kDrainTime;
  }
  node.lead = std::max(node.lead.value_or(shown), shown);
}

Origin Dating::date(Now now, Origin origin, Birth birth) {
  Node& node = find(now.own, origin.publisher);
  const Duration stamp(origin.written_ns / 1000);
  learn(now, node, stamp, origin.live);
  origin.arrived = now.own;
  const Instant by_stamp(stamp - std::max(*node.lead, wall_lead(now)));
  origin.sent = now.own >= node.trusted_from ? by_stamp : kLongAgo;
  // This needs no clock: a node cannot write to a reader before they have found each other.
  if (origin.live) origin.sent = std::max(origin.sent, node.found_at);
  // Here all share the clock, and its steps. What comes best-effort waits only while the bridge is
  // paused, which Attention sees.
  if (one_computer_ && origin.live) {
    const Duration age = now.wall.time_since_epoch() - stamp;
    if (origin.delivery == QosLevel::kBestEffort && (age < 0s || age > kDrainTime)) {
      origin.sent = now.own;
    } else if (age >= 0s) {
      origin.sent = std::max(origin.sent, now.own - age);
    }
  }
  const Duration lived = stamp - Duration(birth.stamp_ns / 1000);
  const bool datable = origin.sent != kLongAgo && lived >= 0s;
  origin.born = datable ? std::min(origin.sent - lived, birth.known_at) : kLongAgo;
  return origin;
}

}  // namespace leash::ros
