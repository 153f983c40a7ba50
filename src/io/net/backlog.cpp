#include "io/net/backlog.h"

#include "io/net/dtls.h"
#include "io/net/socket.h"

namespace leash::io {
namespace {

bool is_piece(const Arrival& arrival) { return arrival.packet_bytes >= kMaxPacketBytes; }

// A dialler soon gives up on a hello and sends another. Answering those that have waited would keep
// a busy relay busy, and bring no link up. But an operator may bring a hold.
bool is_nodes_hello(const Arrival& arrival) {
  return kind_of(arrival.bytes) == PacketKind::kHello && !is_operators(arrival.bytes);
}

}  // namespace

void Backlog::take(const Arrival& arrival) {
  if (arrival.bytes.empty()) return;
  const bool urgent = !is_piece(arrival) && !is_nodes_hello(arrival);
  if (urgent && (empty() || packets_waiting_from(arrival.from) <= kMaxOvertaken)) {
    return deliver_(arrival);
  }
  if (bytes_ > kMaxBytes) shed();
  bytes_ += arrival.bytes.size() + sizeof(Waiting);
  packets_waiting_from(arrival.from) += arrival.packets();
  waiting_.push_back({arrival, clock_.now(), std::pmr::string(&room_)});
}

void Backlog::serve(Duration budget) {
  if (empty()) return;
  const Instant start = clock_.now();
  if (start - waiting_.front().since > kMaxWait) return shed();
  do {
    deliver_(waiting_.front().arrival);
    pop();
  } while (!empty() && clock_.now() - start < budget);
}

void Backlog::keep() {
  for (auto last = waiting_.rbegin(); last != waiting_.rend() && last->copy.empty(); ++last) {
    last->arrival.bytes = last->copy = last->arrival.bytes;
  }
}

std::uint32_t& Backlog::packets_waiting_from(const Address& address) {
  return packets_waiting_[std::hash<Address>()(address) % packets_waiting_.size()];
}

void Backlog::pop() {
  const Arrival& oldest = waiting_.front().arrival;
  bytes_ -= oldest.bytes.size() + sizeof(Waiting);
  packets_waiting_from(oldest.from) -= oldest.packets();
  waiting_.pop_front();
}

// A plan or a heartbeat that only waited its turn is still worth having.
void Backlog::shed() {
  for (; !empty(); pop()) {
    const Arrival& oldest = waiting_.front().arrival;
    if (is_piece(oldest) || is_nodes_hello(oldest)) {
      shed_packets_ += oldest.packets();
    } else {
      deliver_(oldest);
    }
  }
}

}  // namespace leash::io
