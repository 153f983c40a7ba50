#include "lab/sim/fabric.h"

#include <algorithm>
#include <utility>

#include "lab/sim/port.h"

namespace leash::sim {

void Fabric::post(Duration delay, Packet packet) {
  const Duration arrives = agenda_.now() + std::max(delay, kLeastDelay);
  const std::size_t to = packet.to % mailboxes_.shards_;
  if (to == shard_) return expect(arrives, std::move(packet));
  Mailboxes::Box& box = mailboxes_.boxes_[to * mailboxes_.shards_ + shard_];
  box.halves[mailboxes_.round_].push_back({arrives, std::move(packet)});
}

void Fabric::collect() {
  for (std::size_t from = 0; from < mailboxes_.shards_; ++from) {
    auto& letters =
        mailboxes_.boxes_[shard_ * mailboxes_.shards_ + from].halves[mailboxes_.round_ ^ 1];
    for (auto& [arrives, packet] : letters) expect(arrives, std::move(packet));
    letters.clear();
  }
}

void Fabric::expect(Duration arrives, Packet&& packet) {
  if (spare_.empty()) spare_.push_back(&deliveries_.emplace_back(*this));
  Delivery& delivery = *spare_.back();
  spare_.pop_back();
  delivery.port = mailboxes_.ports_[packet.to];
  delivery.packet = std::move(packet);
  agenda_.add(arrives, delivery);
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
