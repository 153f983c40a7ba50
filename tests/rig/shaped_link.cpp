#include "rig/shaped_link.h"

#include <utility>

#include "base/time.h"

namespace leash::rig {
namespace {

constexpr std::size_t kPacketOverheadBytes = 65;

}  // namespace

void ShapedLink::carry(LinkId flow, std::size_t bytes, std::function<void()> arrive) {
  const bool full = bytes == wire::kMaxDatagramBytes;
  if (full) offered_bytes += bytes;
  if (full && shape.loses_full_packets) return;
  if (full && shape.full_packet_loss > 0 && random_.chance(shape.full_packet_loss)) return;
  if (shape.order == Shape::Order::kArrival) flow = {};
  if (shape.order == Shape::Order::kSmallFirst) flow = LinkId{full ? 1U : 0U};
  std::deque<Packet>& queue = queues_[flow];
  if (queue.size() < shape.queue) queue.push_back({bytes, std::move(arrive)});
  if (!sending_) send_next();
}

void ShapedLink::send_next() {
  sending_ = !queues_.empty();
  if (!sending_) return;
  auto next = queues_.upper_bound(served_);
  if (next == queues_.end() || shape.order != Shape::Order::kByTurns) next = queues_.begin();
  served_ = next->first;
  Packet packet = std::move(next->second.front());
  next->second.pop_front();
  if (next->second.empty()) queues_.erase(next);

  const auto bits = static_cast<double>(8 * (packet.bytes + kPacketOverheadBytes));
  const Duration takes = from_seconds(bits / (shape.mbit_s * 1e6));
  board_.after(takes, [this] { send_next(); });
  if (to_lose_ == 0 && random_.chance(shape.loss / shape.lost_in_a_row))
    to_lose_ = shape.lost_in_a_row;
  if (std::exchange(to_lose_, std::max(0, to_lose_ - 1)) > 0) return;
  const Duration jitter(random_() % (shape.jitter.count() + 1));
  const Duration held = packet.bytes == wire::kMaxDatagramBytes ? shape.holds_full_packets : 0s;
  board_.after(takes + shape.delay + jitter + held, std::move(packet.arrive));
}

}  // namespace leash::rig
