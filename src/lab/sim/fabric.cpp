#include "lab/sim/fabric.h"

#include <algorithm>
#include <utility>

#include "lab/world/conditions.h"

namespace leash::sim {
namespace {

using wire::kMaxDatagramBytes;

constexpr int kLastFlight = 5;  // Three round trips, the first for a cookie.
constexpr Duration kRedialAfter = 250ms;
constexpr std::uint64_t kReplayWindow = 64;
constexpr std::size_t kHeaderBytes = 37 + 8 + 20;
constexpr std::size_t kSocketBufferBytes = 4 << 20;
constexpr std::size_t kBufferBytesPerPacket = 700;  // The kernel's own bookkeeping.

std::size_t datagrams_in(std::string_view burst) {
  return (burst.size() + kMaxDatagramBytes - 1) / kMaxDatagramBytes;
}

std::int64_t wire_bytes(std::string_view burst) {
  return static_cast<std::int64_t>(burst.size() + datagrams_in(burst) * kHeaderBytes);
}

wire::Identity identity_of(const lab::Scenario& scenario, NodeIndex index) {
  const lab::Node& node = scenario.nodes[index];
  const bool is_robot = node.role == wire::Role::kRobot;
  return {node.name, node.role, is_robot ? scenario.robot_group(index).weight : 1};
}

}  // namespace

Fabric::Fabric(const lab::Scenario& scenario, Agenda& agenda)
    : scenario_(scenario), agenda_(agenda), ends_(1) {
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    ports_.push_back(std::make_unique<Port>(*this, node));
  }
}

Fabric::~Fabric() = default;

LinkId Fabric::add_end(const End& end) {
  ends_.push_back(end);
  return LinkId{ends_.size() - 1};
}

Fabric::Packet& Fabric::post(Duration delay, NodeIndex to, Packet::Kind kind, LinkId link) {
  if (spare_.empty()) spare_.push_back(&packets_.emplace_back());
  Packet& packet = *spare_.back();
  spare_.pop_back();
  packet.to = &port(to);
  packet.kind = kind;
  packet.link = link;
  agenda_.add(agenda_.now() + delay, packet);
  return packet;
}

void Fabric::recycle(Packet& packet) {
  // Otherwise every packet would in time keep room for a frame.
  if (packet.bytes.capacity() > kMaxDatagramBytes) std::string().swap(packet.bytes);
  packet.bytes.clear();
  spare_.push_back(&packet);
}

void Fabric::Packet::happen() { to->arrive(*this); }

Port::Port(Fabric& fabric, NodeIndex node)
    : fabric_(fabric),
      node_(node),
      random_(stable_hash("port", fabric.scenario_.nodes[node].seed)) {}

void Port::shut() {
  tenant_ = nullptr;
  ++life_;
  accepted_.clear();
  release();
}

void Port::release() {
  holding_ = false;
  held_bytes_ = 0;
  for (Packet* packet : std::exchange(held_, {})) arrive(*packet);
}

void Port::sever(LinkId link) {
  if (find(link) == nullptr) return;
  close(link);
  tenant_->on_link_down(link);
}

LinkId Port::dial(const std::string& address) {
  const std::optional<NodeIndex> relay = fabric_.scenario_.find(address);
  const LinkId link = fabric_.add_end({End::State::kDialling, node_, life_, relay.value_or(0)});
  if (relay) start_handshake(link);
  return link;
}

void Port::close(LinkId link) {
  if (End* end = find(link)) end->state = End::State::kClosed;
}

void Port::send(LinkId link, std::string_view bytes) {
  End* end = find(link);
  if (end == nullptr || end->state != End::State::kUp) return;
  const std::size_t count = datagrams_in(bytes);
  const std::uint64_t first = std::exchange(end->sent, end->sent + count);
  sent_bytes_ += wire_bytes(bytes);
  const auto quality =
      lab::link_quality(fabric_.scenario_, node_, end->peer, fabric_.agenda_.now());
  if (!quality) return;

  const auto post = [&](Duration delay, std::size_t from, std::size_t to) {
    if (from == to) return;
    Packet& packet = fabric_.post(delay, end->peer, Packet::Kind::kData, end->far);
    packet.sequence = first + from;
    packet.bytes = bytes.substr(from * kMaxDatagramBytes, (to - from) * kMaxDatagramBytes);
  };
  const Duration delay = draw_delay(*quality);
  std::size_t run = 0;  // The first datagram since the last that was lost.
  for (std::size_t i = 0; i < count && quality->loss + quality->duplicate > 0; ++i) {
    if (random_.chance(quality->loss)) {
      post(delay, std::exchange(run, i + 1), i);
    } else if (random_.chance(quality->duplicate)) {
      // DTLS would discard the copy, but a node's logic may not count on that.
      post(draw_delay(*quality), i, i + 1);
    }
  }
  post(delay, run, count);
}

Port::End* Port::find(LinkId link) {
  if (static_cast<std::size_t>(link) >= fabric_.ends_.size()) return nullptr;
  End& end = fabric_.end(link);
  const bool open = end.owner == node_ && end.life == life_ && end.state != End::State::kClosed;
  return open ? &end : nullptr;
}

void Port::arrive(Packet& packet) {
  if (tenant_ != nullptr && holding_) {
    held_bytes_ += packet.bytes.size() + datagrams_in(packet.bytes) * kBufferBytesPerPacket;
    if (held_bytes_ <= kSocketBufferBytes || packet.kind == Packet::Kind::kRedial) {
      return held_.push_back(&packet);
    }
  } else if (tenant_ != nullptr) {
    packet.kind == Packet::Kind::kData ? receive(packet) : continue_handshake(packet);
  }
  fabric_.recycle(packet);
}

void Port::receive(const Packet& packet) {
  received_bytes_ += wire_bytes(packet.bytes);
  std::uint64_t sequence = packet.sequence;
  for (std::size_t at = 0; at < packet.bytes.size(); at += kMaxDatagramBytes, ++sequence) {
    End* end = find(packet.link);
    if (end != nullptr && end->state == End::State::kAccepted) {
      sever(std::exchange(accepted_[end->peer], packet.link));
      bring_up(packet.link);
      end = find(packet.link);
    }
    if (end == nullptr) return;
    if (sequence + kReplayWindow <= end->newest) continue;
    end->newest = std::max(end->newest, sequence);
    tenant_->on_datagram(packet.link, std::string_view(packet.bytes).substr(at, kMaxDatagramBytes));
  }
}

// The dialler sends the even flights.
void Port::continue_handshake(const Packet& packet) {
  if (packet.kind == Packet::Kind::kFlight && packet.flight % 2 == 0) {
    const NodeIndex dialler = fabric_.end(packet.link).owner;
    const LinkId accepted =
        packet.flight + 1 < kLastFlight
            ? LinkId{}
            : fabric_.add_end({End::State::kAccepted, node_, life_, dialler, packet.link});
    return send_flight(dialler, packet.flight + 1, packet.link, accepted);
  }
  End* end = find(packet.link);
  if (end == nullptr || end->state != End::State::kDialling) return;
  if (packet.kind == Packet::Kind::kRedial) return start_handshake(packet.link);
  if (packet.flight < kLastFlight) return send_flight(end->peer, packet.flight + 1, packet.link);
  end->far = packet.accepted;
  bring_up(packet.link);
}

void Port::start_handshake(LinkId link) {
  send_flight(fabric_.end(link).peer, 0, link);
  fabric_.post(kRedialAfter, node_, Packet::Kind::kRedial, link);
}

void Port::send_flight(NodeIndex to, int flight, LinkId dialler, LinkId accepted) {
  const auto quality = lab::link_quality(fabric_.scenario_, node_, to, fabric_.agenda_.now());
  if (!quality || random_.chance(quality->loss)) return;
  Packet& packet = fabric_.post(draw_delay(*quality), to, Packet::Kind::kFlight, dialler);
  packet.flight = flight;
  packet.accepted = accepted;
}

void Port::bring_up(LinkId link) {
  End& end = fabric_.end(link);
  end.state = End::State::kUp;
  tenant_->on_link_up(link, identity_of(fabric_.scenario_, end.peer));
}

Duration Port::draw_delay(const lab::LinkQuality& quality) {
  return quality.delay + Duration(random_() % (quality.jitter.count() + 1));
}

}  // namespace leash::sim
