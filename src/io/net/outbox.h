// Hands bursts to the kernel, in order, and keeps what it has no room for yet. Linux's stock send
// buffer is smaller than the largest frame.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <string_view>

#include "io/loop.h"
#include "io/net/address.h"

namespace leash::io {

class Outbox {
 public:
  // With this much waiting, new bursts are lost.
  static constexpr std::size_t kMaxBytes = 512 << 10;

  // Asks the kernel to send bytes, cut every kMaxPacketBytes. Returns 0, or errno.
  using Transmit = std::function<int(const Address& to, std::string_view bytes)>;

  Outbox(Loop& loop, Transmit transmit);

  void send(const Address& to, std::string_view burst);

  // For want of room here, or because the kernel refused them.
  [[nodiscard]] std::uint64_t lost_packets() const { return lost_packets_; }

 private:
  struct Unsent {
    Address to;
    std::string bytes;
  };

  // Returns how many of the bytes are done with.
  std::size_t push(const Address& to, std::string_view burst);
  void push_unsent();

  const Clock& clock_;
  Transmit transmit_;
  std::deque<Unsent> unsent_;
  std::size_t unsent_bytes_ = 0;
  std::uint64_t lost_packets_ = 0;
  Timer retry_;
};

}  // namespace leash::io
