// What radios and lines carry, and the legs of its way from one node to another. Every Duration in
// this folder that names a moment is on the run's clock.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "lab/scenario/scenario.h"

namespace leash::lab {

// In order. A burst skips those that its two nodes do not have.
enum class Leg : std::uint8_t { kRadioUp, kLineOut, kLineIn, kRadioDown, kArrived };

// All of a burst but its packets.
struct Waybill {
  Duration at{};  // When it comes to its leg.
  NodeIndex from = 0;
  NodeIndex to = 0;
  Leg leg = Leg::kRadioUp;
  std::uint8_t interface = 0;            // Which of its radios the robot at one end uses.
  bool marked = false;                   // With the DSCP for voice.
  std::uint16_t stride = 1;              // The bytes of each packet but the last.
  std::uint16_t headers = 0;             // What each packet lacks of a whole IP packet.
  std::uint64_t sequence = 0;            // Of its first packet. It rises by one with each.
  std::array<std::uint64_t, 3> label{};  // The sender's own.
};

// Packets that were sent together.
struct Burst : Waybill {
  [[nodiscard]] std::size_t packets() const { return (bytes.size() + stride - 1) / stride; }
  [[nodiscard]] std::size_t ip_bytes(std::size_t packet) const {
    return std::min<std::size_t>(stride, bytes.size() - packet * stride) + headers;
  }
  // Gives up those packets, so each may be asked for only once.
  Burst take(std::size_t first, std::size_t end) {
    Burst part{static_cast<const Waybill&>(*this)};
    part.sequence += first;
    part.bytes = end - first == packets() ? std::move(bytes)
                                          : bytes.substr(first * stride, (end - first) * stride);
    return part;
  }

  std::string bytes;
};

// Takes a burst that has crossed a leg, or soon will have: its `at` says when.
using Outlet = std::function<void(Burst)>;

}  // namespace leash::lab
