#include "lab/run/relay_counts.h"

#include <sys/socket.h>

#include <algorithm>

#include "io/socket.h"
#include "io/socket_address.h"

namespace leash::lab {
namespace {

constexpr Duration kTellingPeriod = 90ms;

struct Count {
  std::uint64_t run = 0;  // The same on every machine of a run.
  std::uint32_t relay = 0;
  std::uint32_t robots = 0;
};

}  // namespace

Result<> RelayCounts::open() {
  const auto aimed = [](const Fault& fault) { return fault.steering.has_value(); };
  if (site_.machines.empty() || std::ranges::none_of(site_.scenario.faults, aimed)) return {};
  return io::bind_udp(site_.machines[site_.me]).map([&](int socket) {
    socket_ = io::Descriptor(socket);
  });
}

void RelayCounts::refresh(Duration time) {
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

}  // namespace leash::lab
