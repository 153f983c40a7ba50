#include "lab/run/machines.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <set>
#include <string_view>

#include "base/random.h"
#include "base/try.h"
#include "host/entropy.h"
#include "io/net/secure_network.h"

namespace leash::lab {
namespace {

// A pod goes whole.
void deal(const Scenario& scenario, NodeRange nodes, NodeRange machines, Placement& placement) {
  for (NodeIndex node = nodes.first, dealt = 0; node < nodes.end; ++dealt) {
    const NodeRange pod = scenario.pod_of(node);
    for (node = pod.first; node < pod.end; ++node) {
      placement.machine_of[node] = machines.first + dealt % machines.size();
    }
  }
}

Result<> apply(const Scenario& scenario, std::string_view rule, NodeRange all,
               Placement& placement) {
  const std::size_t equals = rule.find('=');
  const auto machines = select(all, equals == rule.npos ? "" : rule.substr(equals + 1));
  if (!machines || rule.ends_with('%')) {
    return fail("--place {}: write it like relays=0 or pickers:25%=0-{}; machines count from 0",
                rule, all.end - 1);
  }
  const Result<NodeRange> nodes = scenario.resolve(rule.substr(0, equals));
  if (!nodes) return fail("--place {}: {}", rule, nodes.error().message);
  deal(scenario, *nodes, *machines, placement);
  return {};
}

Result<> check_ports(const Scenario& scenario, const Placement& placement) {
  std::set<io::Address> taken;
  for (const auto& addresses : {placement.machines, placement.relay_addresses(scenario),
                                placement.carrier_addresses(scenario)}) {
    for (const io::Address& address : addresses) {
      if (address.port != 0 && taken.insert(address).second) continue;
      return fail(
          "--machines: {} is not free. A machine takes its port, one more for each of its "
          "relays, and one for any radios and places, so leave room after each",
          io::to_string(address));
    }
  }
  return {};
}

constexpr Duration kPatience = 2min;
constexpr Duration kCallPeriod = 100ms;
constexpr Duration kCountdown = 3s;

// A call, and also its answer.
struct Greeting {
  std::uint64_t digest = 0;
  std::uint64_t machine = 0;
  Instant called;                        // On the caller's clock.
  Duration starts_in = Duration::max();  // Until all have called.
  std::uint64_t run_id = 0;
};

class StartBarrier final : public wire::Node {
 public:
  StartBarrier(io::Loop& loop, wire::Network& network, const Placement& placement, std::size_t me)
      : loop_(loop),
        network_(network),
        placement_(placement),
        me_(me),
        give_up_at_(loop.clock().now() + kPatience) {
    for (std::size_t other = 1; me == 0 && other < placement.machines.size(); ++other) {
      absent_.insert(other);
    }
    if (me != 0) to_first_ = network.dial(io::to_string(placement.machines[0]));
  }

  [[nodiscard]] const Result<Start>& outcome() const { return outcome_; }

  void on_link_up(Instant /*now*/, LinkId /*link*/, const wire::Identity& /*peer*/) override {}
  void on_link_down(Instant /*now*/, LinkId /*link*/) override {}
  [[nodiscard]] Instant next_timer() const override { return std::min(next_call_, start_); }

  void on_timer(Instant now) override {
    next_call_ = now + kCallPeriod;
    if (now >= start_) return end(Start{{start_}, run_id_});
    if (now >= give_up_at_ && start_ == kNever) return end(nobody_came());
    if (me_ != 0) return send(to_first_, {placement_.digest, me_, now});
    if (absent_.empty() && start_ == kNever) start_ = now + kCountdown;
  }

  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    Greeting greeting;
    if (datagram.size() != sizeof greeting) return;
    std::memcpy(&greeting, datagram.data(), sizeof greeting);
    if (me_ == 0) {
      send(link, {placement_.digest, 0, greeting.called,
                  start_ == kNever ? Duration::max() : start_ - now, run_id_});
    }
    if (greeting.digest != placement_.digest) {
      // The first machine waits on, for the other to be started afresh.
      if (me_ == 0) return;
      return end(fail(
          "machine 0 has another scenario, --machines or --place, or sees other addresses behind "
          "the names: give every machine the same"));
    }
    absent_.erase(greeting.machine);
    if (me_ != 0 && greeting.starts_in != Duration::max() &&
        now - greeting.called < best_round_trip_) {
      run_id_ = greeting.run_id;
      best_round_trip_ = now - greeting.called;
      start_ = now - best_round_trip_ / 2 + greeting.starts_in;
    }
  }

 private:
  void send(LinkId link, const Greeting& greeting) {
    network_.send(link, {reinterpret_cast<const char*>(&greeting), sizeof greeting});
  }

  [[nodiscard]] tl::unexpected<Error> nobody_came() const {
    const std::string first = io::to_string(placement_.machines[0]);
    if (me_ != 0) return fail("machine 0 at {} did not start the run within two minutes", first);
    return fail("these machines did not call {} within two minutes: {}", first,
                fmt::join(absent_, ", "));
  }

  void end(Result<Start> outcome) {
    outcome_ = std::move(outcome);
    next_call_ = start_ = kNever;
    loop_.stop();
  }

  io::Loop& loop_;
  wire::Network& network_;
  const Placement& placement_;
  std::size_t me_;
  Instant give_up_at_;
  std::set<std::size_t> absent_;
  LinkId to_first_{};
  Instant next_call_;
  Instant start_ = kNever;
  std::uint64_t run_id_ = host::entropy();
  Duration best_round_trip_ = Duration::max();
  Result<Start> outcome_;
};

io::Credentials credentials_for(std::size_t machine, const io::Keyring& keyring) {
  const std::string name = fmt::format("machine:{}", machine);
  if (machine == 0) return io::RelayKeys{name, keyring};
  return io::derive_key(keyring.secrets.back(), {name, wire::Role::kServer});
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

std::vector<io::Address> Placement::carrier_addresses(const Scenario& scenario) const {
  if (!scenario.has_media()) return {};
  std::vector<io::Address> addresses = machines;
  for (io::Address& address : addresses) ++address.port;
  for (NodeIndex relay = scenario.relays.nodes.first; relay < scenario.relays.nodes.end; ++relay) {
    ++addresses[machine_of[relay]].port;
  }
  return addresses;
}

std::vector<std::optional<std::size_t>> Placement::machines_of_media(
    const Scenario& scenario) const {
  std::vector<std::optional<std::size_t>> media(scenario.radios.size(), 0);
  for (const RobotGroup& group : std::views::reverse(scenario.robots)) {
    if (group.nodes.size() == 0) continue;
    for (const std::size_t radio : group.radios) media[radio] = machine_of[group.nodes.first];
  }
  for (std::size_t place = 0; place < scenario.places.size(); ++place) {
    const bool queues = scenario.places[place].line_bit_s > 0 ||
                        std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
                          return fault.kind == FaultKind::kLineRate && fault.medium == place;
                        });
    const auto first = std::ranges::find(scenario.nodes, place, &Node::place);
    media.emplace_back();
    if (queues && first != scenario.nodes.end())
      media.back() = machine_of[first - scenario.nodes.begin()];
  }
  return media;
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
  const NodeRange all{0, static_cast<NodeIndex>(machines.size())};
  deal(scenario, {0, static_cast<NodeIndex>(scenario.nodes.size())}, all, placement);
  for (const std::string& rule : rules) {
    TRY(apply(scenario, rule, all, placement));
    placement.digest = stable_hash(rule, placement.digest);
  }
  return check_ports(scenario, placement).map([&] { return std::move(placement); });
}

Result<Start> agree_on_start(const Placement& placement, std::size_t me,
                             const io::Keyring& keyring) {
  const int udp = TRY(io::bind_udp(placement.machines[me]));
  fmt::print(stderr, "Machine {} waits until all {} are ready.\n", me, placement.machines.size());
  io::Loop loop;
  const std::unique_ptr<io::Socket> socket = io::adopt_udp(loop, udp);
  io::SecureNetwork network(
      loop, *socket, credentials_for(me, keyring),
      [](const std::string& warning) { fmt::print(stderr, "{}\n", warning); });
  StartBarrier barrier(loop, network, placement, me);
  network.drive(barrier);
  loop.run();
  return barrier.outcome();
}

}  // namespace leash::lab
