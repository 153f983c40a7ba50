#include "lab/run/machines.h"

#include <charconv>
#include <set>
#include <string_view>

#include "base/random.h"

namespace leash::lab {
namespace {

void deal(NodeRange nodes, std::size_t first, std::size_t last, Placement& placement) {
  for (NodeIndex node = nodes.first; node < nodes.end; ++node) {
    placement.machine_of[node] = first + (node - nodes.first) % (last - first + 1);
  }
}

Result<> apply(const Scenario& scenario, std::string_view rule, Placement& placement) {
  const std::size_t equals = rule.find('=');
  const std::string_view machines = equals == rule.npos ? "" : rule.substr(equals + 1);
  std::size_t first = 0;
  auto read = std::from_chars(machines.begin(), machines.end(), first);
  std::size_t last = first;
  if (read.ec == std::errc() && read.ptr != machines.end() && *read.ptr == '-') {
    read = std::from_chars(read.ptr + 1, machines.end(), last);
  }
  const std::size_t count = placement.machines.size();
  if (read.ec != std::errc() || read.ptr != machines.end() || first > last || last >= count) {
    return fail("--place {}: write it like relays=0 or pickers:25%=0-{}; machines count from 0",
                rule, count - 1);
  }
  const Result<NodeRange> nodes = scenario.resolve(rule.substr(0, equals));
  if (!nodes) return fail("--place {}: {}", rule, nodes.error().message);
  deal(*nodes, first, last, placement);
  return {};
}

Result<> check_ports(const Scenario& scenario, const Placement& placement) {
  std::set<io::Address> taken;
  for (const auto& addresses : {placement.machines, placement.relay_addresses(scenario)}) {
    for (const io::Address& address : addresses) {
      if (address.port != 0 && taken.insert(address).second) continue;
      return fail(
          "--machines: {} is not free. A machine takes its port and one more for each of its "
          "relays, so leave room after each",
          io::to_string(address));
    }
  }
  return {};
}

}  // namespace

std::vector<NodeIndex> Placement::nodes_on(std::size_t machine) const {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < machine_of.size(); ++node) {
    if (machine_of[node] == machine) nodes.push_back(node);
  }
  return nodes;
}

std::vector<io::Address> Placement::relay_addresses(const Scenario& scenario) const {
  std::vector<io::Address> last_taken = machines;
  std::vector<io::Address> addresses;
  for (NodeIndex relay = scenario.relays.nodes.first; relay < scenario.relays.nodes.end; ++relay) {
    io::Address& address = last_taken[machine_of[relay]];
    ++address.port;
    addresses.push_back(address);
  }
  return addresses;
}

Result<Placement> place(const Scenario& scenario, const std::vector<std::string>& machines,
                        const std::vector<std::string>& rules) {
  Placement placement{.digest = stable_hash(scenario.text)};
  for (const std::string& machine : machines) {
    const Result<io::Address> address = io::resolve_address(machine);
    if (!address) return fail("--machines: {}", address.error().message);
    placement.machines.push_back(*address);
    // Debian gives a machine's own name a loopback address, which this brings to light.
    placement.digest = stable_hash(io::to_string(*address), placement.digest);
  }
  placement.machine_of.resize(scenario.nodes.size());
  deal({0, static_cast<NodeIndex>(scenario.nodes.size())}, 0, machines.size() - 1, placement);
  for (const std::string& rule : rules) {
    if (Result<> applied = apply(scenario, rule, placement); !applied) {
      return tl::unexpected(applied.error());
    }
    placement.digest = stable_hash(rule, placement.digest);
  }
  return check_ports(scenario, placement).map([&] { return std::move(placement); });
}

}  // namespace leash::lab
