// How many robots each relay of a run has, for the faults that strike those that steer. Machines
// tell each other the counts of their own relays, since each makes its own part of a fault.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "io/net/socket.h"
#include "io/net/socket_address.h"
#include "lab/run/site.h"

namespace leash::lab {

class RelayCounts {
 public:
  explicit RelayCounts(const Site& site)
      : site_(site), robots_(site.scenario.relays.nodes.size()) {}

  // Binds this machine's own port, if there are others to tell.
  Result<> open() {
    const auto aimed = [](const Fault& fault) { return fault.steering.has_value(); };
    if (site_.machines.empty() || std::ranges::none_of(site_.scenario.faults, aimed)) return {};
    return io::bind_udp(site_.machines[site_.me]).map([&](int socket) {
      socket_ = io::Descriptor(socket);
    });
  }

  // Call it every 100 ms.
  void refresh(Duration time) {
    const std::uint64_t run = site_.checkpoint->digest - site_.me;
    const NodeRange relays = site_.scenario.relays.nodes;
    const bool telling = socket_.is_open() && time >= next_telling_;
    if (telling) next_telling_ = time + kTellingPeriod;
    for (const NodeIndex node : site_.nodes) {
      if (!relays.contains(node)) continue;
      const Count count{run, node - relays.first, site_.state(node).steered};
      robots_[count.relay] = count.robots;
      for (std::size_t other = 0; telling && other < site_.machines.size(); ++other) {
        const io::SocketAddress to = io::to_socket_address(site_.machines[other]);
        if (other != site_.me)
          ::sendto(socket_.number(), &count, sizeof count, MSG_DONTWAIT, &to.any, sizeof to);
      }
    }
    for (Count count;
         socket_.is_open() && ::recv(socket_.number(), &count, sizeof count, MSG_DONTWAIT) >= 0;) {
      if (count.run == run && count.relay < robots_.size()) robots_[count.relay] = count.robots;
    }
  }

  [[nodiscard]] std::span<const std::uint32_t> robots() const { return robots_; }

 private:
  static constexpr Duration kTellingPeriod = 90ms;

  struct Count {
    std::uint64_t run = 0;  // The same on every machine of a run.
    std::uint32_t relay = 0;
    std::uint32_t robots = 0;
  };

  const Site& site_;
  std::vector<std::uint32_t> robots_;
  io::Descriptor socket_;
  Duration next_telling_{};
};

}  // namespace leash::lab
