// Lets plans and heartbeats overtake frames. The kernel's queue serves in order of arrival, so a
// socket empties it quickly, and the pieces of frames wait here for spare time. So do hellos.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory_resource>
#include <string>
#include <string_view>

#include "io/clock.h"
#include "io/net/address.h"

namespace leash::io {

// Packets from one sender, end to end. Only the last may be shorter than `packet_bytes`.
struct Arrival {
  Address from;
  std::string_view bytes;
  std::size_t packet_bytes = 0;

  [[nodiscard]] std::size_t packets() const {
    return (bytes.size() + packet_bytes - 1) / packet_bytes;
  }
};

class Backlog {
 public:
  // Past either limit, all that waits is shed: shedding only the oldest packets would leave a hole
  // in every frame.
  static constexpr Duration kMaxWait = 100ms;
  static constexpr std::size_t kMaxBytes = 32 << 20;
  // A socket that has not emptied the kernel's queue for so long drops all that is in it. That
  // queue holds seconds of heartbeats, and none that is answered so late is of use.
  static constexpr Duration kMaxBehind = 300ms;

  Backlog(const Clock& clock, std::function<void(const Arrival&)> deliver)
      : clock_(clock), deliver_(std::move(deliver)) {}

  // Delivers it now, or queues it. Its bytes must stay valid until keep().
  void take(const Arrival& arrival);
  // Delivers the oldest, and more until `budget` is spent.
  void serve(Duration budget);
  // Copies what still waits.
  void keep();

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] std::uint64_t shed_packets() const { return shed_packets_; }

 private:
  struct Waiting {
    Arrival arrival;
    Instant since;
    std::pmr::string copy;
  };

  std::uint32_t& packets_waiting_from(const Address& address);
  void pop();
  void shed();

  const Clock& clock_;
  std::function<void(const Arrival&)> deliver_;
  // It hands out what was last freed, which is still in the cache. The common heap does not.
  std::pmr::unsynchronized_pool_resource room_;
  std::pmr::deque<Waiting> waiting_{&room_};
  std::size_t bytes_ = 0;
  std::uint64_t shed_packets_ = 0;
  std::array<std::uint32_t, 8191> packets_waiting_{};  // By a hash of the sender.
};

}  // namespace leash::io
