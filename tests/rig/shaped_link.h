// A link with a rate, a queue and loss, in virtual time. Several ports may share one, as robots
// share a radio.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include "base/random.h"
#include "rig/switchboard.h"

namespace leash::rig {

struct Shape {
  enum class Order : std::uint8_t {
    kArrival,
    kSmallFirst,  // As under WMM.
    kByTurns,     // Of the flows, as under fq_codel.
  };

  double mbit_s = 1000;
  std::size_t queue = 100'000;  // Packets. One that finds it full is lost.
  Order order = Order::kArrival;
  double loss = 0;
  int lost_in_a_row = 1;
  Duration delay{};
  Duration jitter{};  // Drawn for each packet.
  bool loses_full_packets = false;
  double full_packet_loss = 0;
  Duration holds_full_packets{};
};

class ShapedLink {
 public:
  explicit ShapedLink(Switchboard& board, Shape first = {}) : shape(first), board_(board) {}

  void carry(LinkId flow, std::size_t bytes, std::function<void()> arrive);

  Shape shape;
  std::uint64_t offered_bytes = 0;  // In full packets, lost or not.

 private:
  struct Packet {
    std::size_t bytes = 0;
    std::function<void()> arrive;
  };

  void send_next();

  Switchboard& board_;
  Random random_{1};
  std::map<LinkId, std::deque<Packet>> queues_;  // None is empty.
  LinkId served_{};
  bool sending_ = false;
  int to_lose_ = 0;
};

}  // namespace leash::rig
