#include "lab/run/station.h"

#include <fstream>
#include <utility>

#include "base/time.h"
#include "keys/region.h"
#include "lab/run/process/signals.h"

namespace leash::lab {

Station::Station(const Site& on, NodeIndex index, int udp, io::Loop* shared)
    : site(on),
      scenario(on.scenario),
      node(index),
      seed(scenario.nodes[node].seed + site.state(node).lives),
      clock(scenario, node, site.clock),
      loop(clock, shared),
      socket(loop, io::adopt_udp(loop, udp), scenario, node, site.relay_addresses, site.carriers,
             stable_hash("links", seed), site.state(node).traffic) {
  site.state(node).port = socket.local_address().port;
}

// Each machine of a run makes the same one.
io::Keyring Station::keyring_of(const wire::Site& place) const {
  return {.secrets = {io::keyed_hash(site.keyring.secrets.back(), "leash lab " + place.name)},
          .site = place};
}

io::Keyring Station::keyring() const {
  const std::vector<NodeIndex> relays = scenario.first_relays(node);
  if (scenario.places.empty() || relays.empty()) return site.keyring;
  return keyring_of(scenario.places[scenario.nodes[relays.front()].place].site);
}

io::Keyring Station::estate(std::vector<std::string> hubs) const {
  return {.secrets = keyring_of({wire::kEstate}).secrets, .hubs = std::move(hubs)};
}

io::NodeKey Station::key(const std::vector<wire::Site>& shared_by) const {
  const wire::Identity identity = scenario.identity(node);
  io::NodeKey key =
      io::derive_key((identity.site.empty() ? keyring() : estate({})).secrets.back(), identity);
  if (shared_by.empty()) return key;
  // Each group of shared servers is a pool, and GROUP:7 is its replica 7.
  const std::string& pool = scenario.server_group(node).name;
  key.claim = {.identity = {pool, wire::Role::kPool}, .replica = name().substr(pool.size() + 1)};
  for (const wire::Site& place : shared_by) io::add_pass(key, keyring_of(place));
  return key;
}

std::vector<std::string> Station::first_relays() const {
  std::vector<std::string> addresses;
  for (const NodeIndex relay : scenario.first_relays(node)) {
    addresses.push_back(io::to_string(site.address_of(relay)));
  }
  return addresses;
}

std::function<void(const std::string&)> Station::warner() const {
  return [this](const std::string& sentence) {
    std::ofstream(site.warnings_file(), std::ios::app)
        << fmt::format("{:.3f} s, {}: {}\n", to_seconds(site.clock.now()), name(), sentence);
  };
}

void run_until_stopped(io::Loop& loop, std::function<void()> finish) {
  loop.on_signal(SIGTERM, std::move(finish));
  const sigset_t held_back = signal_set({SIGTERM});
  pthread_sigmask(SIG_UNBLOCK, &held_back, nullptr);
  loop.run();
  // A second SIGTERM must not turn a clean exit into a death.
  pthread_sigmask(SIG_BLOCK, &held_back, nullptr);
}

}  // namespace leash::lab
