#include "lab/run/live_page.h"

#include <algorithm>
#include <map>

#include "ops/watch.h"

namespace leash::lab {

Result<Cast> cast_with_live_page(const Scenario& scenario, const ops::Port& page) {
  // They stay open for the whole run, so that a relay comes back where the watcher looks.
  std::map<NodeIndex, ops::Port> ports;
  for (NodeIndex relay = scenario.relays.nodes.first; relay < scenario.relays.nodes.end; ++relay) {
    const Result<ops::Port> port = ops::Port::open("127.0.0.1:0");
    if (!port) return tl::unexpected(port.error());
    ports.emplace(relay, *port);
  }
  const auto watch = [ports, page](const Site& site) -> Result<> {
    ops::Relays relays{.follow = false};
    for (const auto& [relay, port] : ports) {
      if (std::ranges::binary_search(site.nodes, relay)) relays.addresses.push_back(port.address());
    }
    ops::watch_for_ever(page, std::move(relays));
  };
  return Cast{
      .relay = [ports](Station& station) { return run_relay_on(station, &ports.at(station.node)); },
      .extras = {{"watch", watch}}};
}

}  // namespace leash::lab
