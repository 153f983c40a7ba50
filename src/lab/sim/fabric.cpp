#include "lab/sim/fabric.h"

#include <algorithm>
#include <array>
#include <utility>

#include "lab/world/conditions.h"

namespace leash::sim {
namespace {

using wire::kMaxDatagramBytes;

constexpr int kLastFlight = 5;  // Three round trips, the first for a cookie.
// How long each attempt waits for a reply, as in io::Dialler.
constexpr std::array<Duration, 4> kPatience{150ms, 300ms, 600ms, 1s};
constexpr std::uint64_t kReplayWindow = 64;
constexpr std::size_t kHeaderBytes = 37 + 8 + 20;
constexpr std::size_t kSocketBufferBytes = 8 << 20;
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
      clock_(fabric.scenario_.nodes[node].clock),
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

void Port::sever(wire::Node& logic, LinkId link) {
  if (find(link) == nullptr) return;
  close(link);
  logic.on_link_down(now(), link);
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
  End* end = find(packet.link);
  if (end == nullptr) return;
  wire::Node& logic = tenant_->enter();
  if (end->state == End::State::kAccepted) {
    sever(logic, std::exchange(accepted_[end->peer], packet.link));
    bring_up(logic, packet.link);
  }
  last_heard_ = packet.link;
  const Instant arrived = now();
  const std::string_view bytes = packet.bytes;
  for (std::size_t i = 0; i < datagrams_in(bytes) && end->state == End::State::kUp; ++i) {
    if (packet.sequence + i + kReplayWindow <= end->newest) continue;
    end->newest = std::max(end->newest, packet.sequence + i);
    logic.on_datagram(arrived, packet.link, bytes.substr(i * kMaxDatagramBytes, kMaxDatagramBytes));
  }
  tenant_->leave();
}

// The dialler sends the even flights.
void Port::continue_handshake(const Packet& packet) {
  if (packet.kind == Packet::Kind::kFlight && packet.flight % 2 == 0) {
    const NodeIndex dialler = fabric_.end(packet.link).owner;
    Packet* reply = send_flight(dialler, packet.flight + 1, packet.link, packet.attempt);
    if (reply == nullptr || reply->flight < kLastFlight) return;
    reply->accepted = fabric_.add_end({End::State::kAccepted, node_, life_, dialler, packet.link});
    return;
  }
  End* end = find(packet.link);
  if (end == nullptr || end->state != End::State::kDialling) return;
  if (packet.kind == Packet::Kind::kRedial) {
    if (fabric_.agenda_.now() >= end->redial_at) start_handshake(packet.link);
    return;
  }
  if (packet.attempt != end->attempts) return;
  if (packet.flight < kLastFlight) return await_reply(packet.link, packet.flight + 1);
  end->far = packet.accepted;
  bring_up(tenant_->enter(), packet.link);
  tenant_->leave();
}

void Port::start_handshake(LinkId link) {
  ++fabric_.end(link).attempts;
  await_reply(link, 0);
}

void Port::await_reply(LinkId link, int flight) {
  End& end = fabric_.end(link);
  send_flight(end.peer, flight, link, end.attempts);
  const Duration patience = kPatience[std::min<std::size_t>(end.attempts, kPatience.size()) - 1];
  end.redial_at = fabric_.agenda_.now() + patience;
  fabric_.post(patience, node_, Packet::Kind::kRedial, link);
}

Port::Packet* Port::send_flight(NodeIndex to, int flight, LinkId dialler, std::uint32_t attempt) {
  const auto quality = lab::link_quality(fabric_.scenario_, node_, to, fabric_.agenda_.now());
  if (!quality || random_.chance(quality->loss)) return nullptr;
  Packet& packet = fabric_.post(draw_delay(*quality), to, Packet::Kind::kFlight, dialler);
  packet.flight = flight;
  packet.attempt = attempt;
  return &packet;
}

void Port::bring_up(wire::Node& logic, LinkId link) {
  End& end = fabric_.end(link);
  end.state = End::State::kUp;
  logic.on_link_up(now(), link, identity_of(fabric_.scenario_, end.peer));
}

Duration Port::draw_delay(const lab::LinkQuality& quality) {
  return quality.delay + Duration(random_() % (quality.jitter.count() + 1));
}

}  // namespace leash::sim
