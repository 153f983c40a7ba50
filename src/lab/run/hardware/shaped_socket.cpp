#include "lab/run/hardware/shaped_socket.h"

#include <utility>

#include "io/net/dtls.h"
#include "lab/world/conditions.h"
#include "lab/world/frame_count.h"

namespace leash::lab {
namespace {

constexpr std::uint16_t kUdpAndIpBytes = 8 + 20;

std::size_t unsealed_bytes(std::string_view burst) {
  if (io::kind_of(burst.substr(0, io::kMaxPacketBytes)) != io::PacketKind::kData) return 0;
  const std::size_t packets = (burst.size() - 1) / io::kMaxPacketBytes + 1;
  return burst.size() - packets * (io::kMaxPacketBytes - wire::kMaxDatagramBytes);
}

}  // namespace

ShapedSocket::ShapedSocket(io::Loop& loop, std::unique_ptr<io::Socket> socket,
                           const Scenario& scenario, NodeIndex node,
                           std::span<const io::Address> relays, const Carriers& carriers,
                           std::uint64_t seed, Traffic& traffic)
    : loop_(loop),
      socket_(std::move(socket)),
      scenario_(scenario),
      node_(node),
      relay_addresses_(relays),
      carriers_(carriers),
      random_(seed),
      traffic_(traffic),
      timer_(loop, [this] { on_timer(); }) {
  NodeIndex relay = scenario.relays.nodes.first;
  for (const io::Address& address : relays) relays_[address].node = relay++;
  if (node < scenario.robot_count()) {
    for (const std::size_t radio : scenario.robot_group(node).radios)
      radios_.push_back(scenario.radios[radio].name);
  }
  socket_->set_receiver(
      [this](const io::Address& from, std::string_view packet) { on_packet(from, packet); });
}

void ShapedSocket::send(const io::Address& to, std::string_view burst) {
  traffic_.sent_bytes += std::ssize(burst);
  traffic_.frame_bytes += counted_as_frame(scenario_, node_, time(), unsealed_bytes(burst));
  const std::optional<LinkEnd> peer = shaped_peer(to);
  if (!peer) return socket_->send(to, burst);
  const std::optional<LinkQuality> link = quality(node_, peer->node);
  if (!link) return;
  if (link->loss == 0 && link->duplicate == 0)
    return send_after(link->draw_delay(random_), to, *peer, burst);

  // A burst is cut at fixed lengths, so a copy of its short last packet has to go by itself.
  std::string kept;
  std::string doubled;
  for (std::size_t start = 0; start < burst.size(); start += io::kMaxPacketBytes) {
    const std::string_view packet = burst.substr(start, io::kMaxPacketBytes);
    const int copies = draw_copies(*link);
    if (copies > 0) kept += packet;
    if (copies > 1) doubled += packet;
  }
  if (!kept.empty()) send_after(link->draw_delay(random_), to, *peer, kept);
  if (!doubled.empty()) send_after(link->draw_delay(random_), to, *peer, doubled);
}

Duration ShapedSocket::time() const {
  return scenario_.nodes[node_].clock.reaches(loop_.clock().now());
}

std::optional<LinkEnd> ShapedSocket::shaped_peer(const io::Address& address) const {
  const auto relay = relays_.find({.ip = address.ip, .port = address.port});
  return relay == relays_.end()
             ? carriers_.behind(address)
             : LinkEnd{relay->second.node, static_cast<std::uint8_t>(address.outlet)};
}

void ShapedSocket::send_after(Duration delay, const io::Address& to, LinkEnd peer,
                              std::string_view burst) {
  if (!has_media_between(scenario_, node_, peer.node)) return carry(delay, true, to, burst);
  Waybill waybill{.at = time() + delay,
                  .from = node_,
                  .to = peer.node,
                  .interface = peer.interface,
                  .marked = to.expedited,
                  .stride = io::kMaxPacketBytes,
                  .headers = kUdpAndIpBytes};
  waybill.leg = next_leg(scenario_, waybill);
  carriers_.send(carriers_.next_for(scenario_, waybill), waybill, burst);
}

void ShapedSocket::on_packet(const io::Address& from, std::string_view packet) {
  if (const std::optional<LinkEnd> sender = carriers_.behind(from)) {
    // A relay must answer from the address that was dialled.
    const NodeRange relays = scenario_.relays.nodes;
    if (!relays.contains(sender->node)) return deliver(false, from, packet);
    io::Address dialled = relay_addresses_[sender->node - relays.first];
    dialled.outlet = sender->interface;
    return deliver(false, dialled, packet);
  }
  const auto found = scenario_.relays.nodes.contains(node_) ? relays_.end() : relays_.find(from);
  if (found == relays_.end()) return deliver(false, from, packet);
  Relay& relay = found->second;
  const std::optional<LinkQuality> link = quality(relay.node, node_);
  if (!link) return;
  if (!std::exchange(relay.in_burst, packet.size() == io::kMaxPacketBytes)) {
    relay.delay = link->draw_delay(random_);
  }
  const int copies = draw_copies(*link);
  if (copies > 0) carry(relay.delay, false, from, packet);
  if (copies > 1) carry(link->draw_delay(random_), false, from, packet);
}

std::optional<LinkQuality> ShapedSocket::quality(NodeIndex sender, NodeIndex receiver) const {
  return link_quality(scenario_, sender, receiver, time());
}

int ShapedSocket::draw_copies(const LinkQuality& link) {
  if (random_.chance(link.loss)) return 0;
  return random_.chance(link.duplicate) ? 2 : 1;
}

void ShapedSocket::carry(Duration delay, bool outward, const io::Address& peer,
                         std::string_view bytes) {
  // A real socket takes as long as a wire does.
  if (delay <= kWiredLink.delay) return deliver(outward, peer, bytes);
  in_flight_.emplace(loop_.clock().now() + delay, InFlight{outward, peer, std::string(bytes)});
  timer_.set(in_flight_.begin()->first);
}

void ShapedSocket::deliver(bool outward, const io::Address& peer, std::string_view bytes) {
  if (outward) return socket_->send(peer, bytes);
  traffic_.received_bytes += std::ssize(bytes);
  if (receiver_) receiver_(peer, bytes);
}

void ShapedSocket::on_timer() {
  while (!in_flight_.empty() && in_flight_.begin()->first <= loop_.clock().now()) {
    const InFlight due = std::move(in_flight_.extract(in_flight_.begin()).mapped());
    deliver(due.outward, due.peer, due.bytes);
  }
  timer_.set(in_flight_.empty() ? kNever : in_flight_.begin()->first);
}

}  // namespace leash::lab
