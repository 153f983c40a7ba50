#include "io/net/outbox.h"

#include <cerrno>
#include <utility>

namespace leash::io {
namespace {

// The most whole packets that one call may carry.
constexpr std::size_t kMaxSegments = 46;
constexpr Duration kRetryAfter = 1ms;

std::size_t packets_in(std::string_view burst) {
  return (burst.size() + kMaxPacketBytes - 1) / kMaxPacketBytes;
}

}  // namespace

Outbox::Outbox(Loop& loop, Transmit transmit)
    : clock_(loop.clock()),
      transmit_(std::move(transmit)),
      retry_(loop, [this] { push_unsent(); }) {}

void Outbox::send(const Address& to, std::string_view burst) {
  if (unsent_.empty()) {
    burst.remove_prefix(push(to, burst));
    if (burst.empty()) return;
    retry_.set(clock_.now() + kRetryAfter);
  }
  if (unsent_bytes_ >= kMaxBytes) {
    lost_packets_ += packets_in(burst);
    return;
  }
  unsent_bytes_ += burst.size();
  unsent_.push_back({to, std::string(burst)});
}

std::size_t Outbox::push(const Address& to, std::string_view burst) {
  std::size_t step = kMaxSegments * kMaxPacketBytes;
  for (std::size_t done = 0; done < burst.size();) {
    const std::string_view part = burst.substr(done, step);
    const int error = transmit_(to, part);
    if (error == EAGAIN) return done;
    // The kernel will not cut a burst for a tunnel with a small MTU, or for a device that computes
    // no checksums, as many radios do not. Each version has its own error for that.
    if (error != 0 && part.size() > kMaxPacketBytes) {
      step = kMaxPacketBytes;
    } else {
      done += part.size();
      if (error != 0) ++lost_packets_;
    }
  }
  return burst.size();
}

void Outbox::push_unsent() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    auto& [to, bytes] = unsent_.front();
    const std::size_t done = push(to, bytes);
    unsent_bytes_ -= done;
    if (!bytes.erase(0, done).empty()) return retry_.set(clock_.now() + kRetryAfter);
  }
}

}  // namespace leash::io
