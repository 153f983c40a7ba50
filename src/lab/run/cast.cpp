#include "lab/run/cast.h"

#include <algorithm>
#include <map>

#include "base/try.h"
#include "host/relay/relay_host.h"
#include "host/robot/robot_host.h"
#include "host/server/server_host.h"
#include "io/disk/posix_disk.h"
#include "lab/run/hardware/rig.h"
#include "lab/serving/adapted_model.h"
#include "lab/world/dispatch.h"
#include "lab/world/pod.h"
#include "ops/node/endpoints.h"
#include "ops/watch.h"

namespace leash::lab {
namespace {

// It is woken by the station's loop.
std::shared_ptr<Gpu> make_gpu(Station& station, const Adapters& adapters, NodeIndex node) {
  struct Woken {
    Woken(Station& station, NodeIndex node, Gpu::Load load)
        : gpu(station.scenario, node,
              station.scenario.nodes[node].seed + station.site.state(station.node).lives,
              std::move(load), [this] { timer.set(gpu.next_timer()); }),
          timer(station.loop, [this, &station] { gpu.on_timer(station.clock.now()); }) {}

    Gpu gpu;
    io::Timer timer;
  };
  const auto woken = std::make_shared<Woken>(station, node, adapters(node));
  return {woken, &woken->gpu};
}

}  // namespace

Result<std::shared_ptr<server::Model>> open_model(Station& station) {
  const Adapters adapters = TRY(adapters_for(station.scenario, station.node, station.loop));
  return make_gpu(station, adapters, station.node);
}

Result<records::Writer> open_records(const Station& station) {
  return records::Writer::open(station.site.dir, station.name(), records::Buffering::kNone);
}

Result<> run_robot_over(Station& station, wire::Network& network,
                        const std::function<void(wire::Node&)>& drive) {
  const Site& site = station.site;
  const auto disk = make_faulty(TRY(io::make_disk(site.log_folder(station.node))), site.scenario,
                                station.node, site.clock, site.state(station.node).unsynced);
  Rig rig(station);
  const host::RobotOptions options =
      robot_options(station.scenario, station.node, station.first_relays());
  host::RobotHost robot(station.loop, network, *disk, rig, options, station.warner());
  drive(robot);
  rig.attach(*robot.control(), [&] { robot.control(); });
  station.run([&] { robot.control()->shut_down(); });
  return {};
}

Result<> run_robot(Station& station) {
  io::SecureNetwork network(station.loop, station.socket, station.key(), station.warner());
  return run_robot_over(station, network, [&](wire::Node& robot) { network.drive(robot); });
}

Result<> run_relay(Station& station, const ops::Port* http) {
  auto records = TRY(open_records(station));
  relay::Options options = relay_options(station.scenario, station.node, [&](NodeIndex relay) {
    return io::to_string(station.site.address_of(relay));
  });
  options.on_plan = [&](const wire::Plan& plan) {
    records.write(node_in(plan.robot()), record_of(plan, station.name(), station.site.clock.now()));
  };
  host::RelayHost relay(station.loop, station.socket, station.keyring(), options, station.warner(),
                        {}, station.estate(options.hubs));
  std::jthread endpoints;
  if (http) endpoints = ops::serve_http(*http, ops::endpoints_of(relay));
  io::Timer counting(station.loop, [&] {
    station.site.state(station.node).steered = relay.steered();
    // Robots move within milliseconds, so a fault that is aimed by the count needs a fresh one.
    const Duration now = station.site.clock.now();
    const bool aiming = std::ranges::any_of(station.scenario.faults, [&](const Fault& fault) {
      return fault.steering && fault.at > now && fault.at < now + 200ms;
    });
    counting.set(station.clock.now() + (aiming ? 2ms : 100ms));
  });
  counting.set(station.clock.now());
  station.run([&] { relay.drain(); });
  return records.flush();
}

Result<> run_server(Station& station) {
  auto records = TRY(open_records(station));
  const Adapters adapters = TRY(adapters_for(station.scenario, station.node, station.loop));
  Pod pod(station.scenario, station.node, records,
          std::bind_front(make_gpu, std::ref(station), adapters));
  auto options = server_options(
      station.scenario, station.node, station.first_relays(),
      [&](NodeIndex relay) { return io::to_string(station.site.address_of(relay)); });
  options.warn = station.warner();
  host::ServerHost server(station.loop, station.socket, station.key(options.sites), options,
                          pod.models());
  station.run([&] { server.drain(); });
  return records.flush();
}

Result<Cast> cast_with_live_page(const Scenario& scenario, const ops::Port& page) {
  // They stay open for the whole run, so that a relay comes back where the watcher looks.
  std::map<NodeIndex, ops::Port> ports;
  for (NodeIndex relay = scenario.relays.nodes.first; relay < scenario.relays.nodes.end; ++relay) {
    ports.emplace(relay, TRY(ops::Port::open("127.0.0.1:0")));
  }
  const auto watch = [ports, page](const Site& site) -> Result<> {
    ops::Relays relays{.follow = false};
    for (const auto& [relay, port] : ports) {
      if (!std::ranges::binary_search(site.nodes, relay)) continue;
      const std::vector<Place>& places = site.scenario.places;
      const bool several = std::ranges::count_if(places, &Place::relay_count) > 1;
      const std::string label = several ? places[site.scenario.nodes[relay].place].name + "=" : "";
      relays.addresses.push_back(label + port.address());
    }
    ops::watch_for_ever(page, relays);
  };
  return Cast{
      .relay = [ports](Station& station) { return run_relay(station, &ports.at(station.node)); },
      .extras = {{"watch", watch}}};
}

}  // namespace leash::lab
