// Cyclone tells neither a message's number nor the computer that it came from. Its packet has both,
// and the stamp by which to find them again.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "ros/dds/packet.h"
#include "ros/dds/publishers.h"

namespace leash::ros {

class Arrivals {
 public:
  // Far more messages than DDS holds back for one reader.
  static constexpr std::size_t kKept = 1024;

  // `other_computer` is the packet's source, unless that is this computer.
  void add(const Part& message, std::optional<in_addr_t> other_computer);
  // Completes an origin that has its publisher and stamp. Its reader's last message had the number
  // `after`. If no packet brought it, nothing shows that it is from this computer.
  [[nodiscard]] Origin trace(Origin origin, std::uint64_t after) const;

 private:
  struct Message {
    std::uint64_t number = 0;
    std::int64_t written_ns = 0;
  };
  struct Publisher {
    std::deque<Message> messages;
    std::optional<in_addr_t> other_computer;
    std::uint64_t last_packet = 0;
  };

  Publishers<Publisher> publishers_;
  std::uint64_t packets_ = 0;
};

}  // namespace leash::ros
