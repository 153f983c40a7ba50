#include "lab/sim/fabric.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "lab/sim/port.h"

namespace leash::sim {
namespace {

// About the mean of the real ones.
constexpr std::size_t kFlightBytes = 200;

// What a Packet has and a lab::Burst lacks.
struct Label {
  Packet::Kind kind;
  std::uint8_t flight;
  std::uint16_t between_hubs;
  std::uint32_t attempt;
  LinkId link;
  LinkId accepted;
};

lab::Burst burst_of(Packet packet) {
  if (packet.kind == Packet::Kind::kFlight) packet.bytes.resize(kFlightBytes);
  const Label label{packet.kind,    packet.flight, packet.between_hubs,
                    packet.attempt, packet.link,   packet.accepted};
  return {{.from = packet.from,
           .to = packet.to,
           .interface = packet.interface,
           .stride = wire::kMaxDatagramBytes,
           .headers = kHeaderBytes,
           .sequence = packet.sequence,
           .label = std::bit_cast<decltype(lab::Burst::label)>(label)},
          std::move(packet.bytes)};
}

Packet packet_of(lab::Burst burst) {
  const auto label = std::bit_cast<Label>(burst.label);
  return {label.kind,      label.flight,           burst.from,
          burst.to,        label.attempt,          label.link,
          label.accepted,  burst.sequence,         std::move(burst.bytes),
          burst.interface, label.between_hubs != 0};
}

}  // namespace

Fabric::Fabric(const lab::Scenario& scenario, Mailboxes& mailboxes, std::size_t shard,
               Agenda& agenda)
    : scenario_(scenario),
      mailboxes_(mailboxes),
      shard_(shard),
      agenda_(agenda),
      media_(
          scenario, [&](std::size_t medium) { return medium % mailboxes.shards_ == shard; },
          [this](lab::Burst burst) { pass_on(std::move(burst)); }),
      media_due_(agenda,
                 [this] {
                   media_.advance(agenda_.now());
                   media_due_.set(media_.next_event());
                 }),
      drivers_due_(agenda, [this] {
        for (const lab::Joined& joined : media_.joined()) mail(joined.robot, joined);
        drivers_due_.set(agenda_.now() + lab::Joined::kAskedEvery);
      }) {
  if (!scenario.radios.empty()) drivers_due_.set(agenda_.now());
  media_due_.set(media_.next_event());
}

void Fabric::post(Duration delay, Packet packet) {
  const NodeIndex to = packet.to;
  mail(to, Mailboxes::Arrival{agenda_.now() + std::max(delay, kLeastDelay), std::move(packet)});
}

void Fabric::send(Duration delay, Packet packet, bool marked) {
  if (!lab::has_media_between(scenario_, packet.from, packet.to))
    return post(delay, std::move(packet));
  lab::Burst burst = burst_of(std::move(packet));
  burst.at = agenda_.now() + delay;
  burst.marked = marked;
  burst.leg = lab::next_leg(scenario_, burst);
  pass_on(std::move(burst));
}

void Fabric::collect() {
  for (std::size_t from = 0; from < mailboxes_.shards_; ++from) {
    auto& letters =
        mailboxes_.boxes_[shard_ * mailboxes_.shards_ + from].halves[mailboxes_.round_ ^ 1];
    for (Mailboxes::Letter& letter : letters) {
      std::visit([this](auto& contents) { open(std::move(contents)); }, letter);
    }
    letters.clear();
  }
}

void Fabric::pass_on(lab::Burst burst) {
  const Duration delay = std::max(burst.at - agenda_.now(), kLeastDelay);
  if (burst.leg == lab::Leg::kArrived) return post(delay, packet_of(std::move(burst)));
  burst.at = agenda_.now() + delay;
  const std::size_t medium = lab::medium_of(scenario_, burst);
  mail(medium, std::move(burst));
}

void Fabric::open(Mailboxes::Arrival&& arrival) {
  if (spare_.empty()) spare_.push_back(&deliveries_.emplace_back(*this));
  Delivery& delivery = *spare_.back();
  spare_.pop_back();
  delivery.port = mailboxes_.ports_[arrival.packet.to];
  delivery.packet = std::move(arrival.packet);
  agenda_.add(arrival.at, delivery);
}

void Fabric::open(lab::Burst&& burst) {
  media_.take(std::move(burst));
  media_due_.set(media_.next_event());
}

void Fabric::open(lab::Drive drive) {
  media_.take(agenda_.now(), drive);
  media_due_.set(media_.next_event());
}

void Fabric::Delivery::happen() {
  port->arrive(std::move(packet));
  fabric.spare_.push_back(this);
}

void Fabric::Delivery::foresee() const {
  fetch(port, kMachineBytes);
  fetch(packet.bytes.data(), std::min<std::size_t>(packet.bytes.size(), 128));
}

}  // namespace leash::sim
