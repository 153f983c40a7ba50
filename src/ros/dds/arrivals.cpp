#include "ros/dds/arrivals.h"

#include <algorithm>

namespace leash::ros {

void Arrivals::add(const Part& message, std::optional<in_addr_t> other_computer) {
  Publisher& publisher =
      find_or_add(publishers_, message.from, [](const Publisher& one) { return one.last_packet; });
  publisher.last_packet = ++packets_;
  if (other_computer) publisher.other_computer = other_computer;
  // Cyclone stamps only the first packet of a large message.
  if (message.written_ns == 0) return;
  std::deque<Message>& messages = publisher.messages;
  if (!messages.empty() && messages.back().number == message.number) messages.pop_back();
  if (messages.size() == kKept) messages.pop_front();
  messages.push_back({message.number, message.written_ns});
}

Origin Arrivals::trace(Origin origin, std::uint64_t after) const {
  origin.number = after + 1;
  origin.other_computer = INADDR_ANY;
  const auto publisher = publishers_.find(origin.publisher);
  if (publisher == publishers_.end()) return origin;
  // A coarse clock gives several the same stamp, and a reader takes those in order. One that has
  // taken them all is being sent a history again.
  std::optional<std::uint64_t> next;
  std::uint64_t last = 0;
  for (const auto [number, written_ns] : publisher->second.messages) {
    if (written_ns != origin.written_ns) continue;
    last = std::max(last, number);
    if (number > after) next = std::min(next.value_or(number), number);
  }
  if (last == 0) return origin;
  origin.number = next.value_or(last);
  origin.other_computer = publisher->second.other_computer;
  return origin;
}

}  // namespace leash::ros
