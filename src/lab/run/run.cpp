#include "lab/run/run.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "io/key_files.h"
#include "lab/records/folder.h"
#include "lab/run/conductor.h"
#include "lab/run/folder_lock.h"
#include "lab/run/machines.h"
#include "lab/run/muster.h"
#include "lab/run/processors.h"

namespace leash::lab {
namespace {

namespace fs = std::filesystem;

constexpr double kMostRobotsPerProcessor = 75;

// The steps before and after a run. Those that can find bad input touch no earlier run's folder.
class Venue {
 public:
  Venue(const Scenario& scenario, const RunOptions& options)
      : share_(options.share),
        scenario_(scenario),
        site_{scenario_, options.dir, options.disks.empty() ? options.dir : options.disks} {}

  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] const RelayPorts& ports() const { return ports_; }

  Result<> set_up() {
    return (share_.machines.empty() ? take_all_nodes() : take_share())
        .and_then([&] { return check_size(); })
        .and_then([&] { return lock_folders(); })
        .and_then([&] { return bind_relays(); })
        .and_then([&] { return share_.rejoin ? rejoin() : begin(); })
        .map([&] {
          for (const RelaySet* struck = site_.struck; Fault & fault : scenario_.faults) {
            fault.struck = {struck++, [](const RelaySet*) {}};
          }
        });
  }

  Result<> clear_away() const try {
    if (!fs::equivalent(site_.disks, site_.dir) && fs::exists(site_.disks / "logs")) {
      fs::copy(site_.disks / "logs", site_.dir / "logs",
               fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    }
    if (!share_.memory.empty()) fs::remove(share_.memory);
    return records::seal_folder(site_.dir);
  } catch (const fs::filesystem_error& error) {
    return fail("cannot gather the logs in {}: {}", site_.dir.string(), error.code().message());
  }

 private:
  Result<> take_all_nodes() {
    site_.nodes.resize(site_.scenario.nodes.size());
    std::iota(site_.nodes.begin(), site_.nodes.end(), 0);
    site_.keyring = io::new_keyring();
    return io::parse_address("127.0.0.1:0").map([&](const io::Address& any_port) {
      site_.dial_from = any_port;
      site_.relay_addresses.assign(site_.scenario.relays.nodes.size(), any_port);
    });
  }

  Result<> take_share() {
    if (share_.me >= share_.machines.size()) {
      return fail("--me {}: the machines count from 0 to {}", share_.me,
                  share_.machines.size() - 1);
    }
    return place(site_.scenario, share_.machines, share_.rules)
        .and_then([&](Placement placement) {
          site_.nodes = placement.nodes_on(share_.me);
          site_.relay_addresses = placement.relay_addresses(site_.scenario);
          site_.machines = placement.machines;
          site_.me = share_.me;
          site_.dial_from = {placement.machines[share_.me].ip, 0};
          digest_ = placement.digest + share_.me;
          placement_ = std::move(placement);
          return io::read_keyring(share_.keyring);
        })
        .map([&](io::Keyring keyring) { site_.keyring = std::move(keyring); });
  }

  // The limit is far more than a machine can drive, but not so many as to bring it down.
  [[nodiscard]] Result<> check_size() const {
    const double processors = usable_processors();
    const double most = std::max(1000.0, 200 * processors);
    if (static_cast<double>(site_.nodes.size()) > most) {
      return fail(
          "{} nodes are too many for this machine, which starts at most {:.0f}: use `leash sim`, "
          "or "
          "spread them with --machines",
          site_.nodes.size(), most);
    }
    if (static_cast<double>(site_.robots().size()) > kMostRobotsPerProcessor * processors) {
      fmt::print(stderr,
                 "{} robots will overload {:g} processors, and barely drive. `leash sim` has no "
                 "such limit.\n",
                 site_.robots().size(), processors);
    }
    return {};
  }

  Result<> lock_folders() {
    return locks_.take(site_.dir).and_then([&] {
      std::error_code missing;
      return fs::equivalent(site_.disks, site_.dir, missing) ? Result<>()
                                                             : locks_.take(site_.disks);
    });
  }

  Result<> bind_relays() {
    const NodeRange relays = site_.scenario.relays.nodes;
    for (const NodeIndex node : site_.nodes) {
      if (!relays.contains(node)) continue;
      const Result<io::Address> bound = ports_.bind(node, site_.address_of(node));
      if (!bound) return tl::unexpected(bound.error());
      site_.relay_addresses[node - relays.first] = *bound;
    }
    return {};
  }

  Result<> begin() {
    const std::size_t bytes = site_.memory_bytes();
    return (share_.memory.empty() ? SharedMemory::anonymous(bytes)
                                  : SharedMemory::create(share_.memory, bytes))
        .and_then([&](SharedMemory memory) {
          site_.furnish(memory_.emplace(std::move(memory)), false);
          return records::create_folder(site_.disks, site_.scenario.text);
        })
        .and_then([&] { return records::create_folder(site_.dir, site_.scenario.text); })
        .and_then([&] {
          return placement_ ? muster(*placement_, share_.me, site_.keyring)
                            : RunClock{io::system_clock().now()};
        })
        .map([&](RunClock clock) {
          site_.clock = site_.bookmark->clock = clock;
          site_.bookmark->digest = digest_;
        });
  }

  Result<> rejoin() {
    Result<SharedMemory> memory = SharedMemory::reopen(share_.memory, site_.memory_bytes());
    if (!memory) return tl::unexpected(memory.error());
    site_.furnish(memory_.emplace(std::move(*memory)), true);
    site_.clock = site_.bookmark->clock;
    if (site_.bookmark->digest == digest_) return {};
    return fail("{} is from another run: rejoin with the flags that this machine started with",
                share_.memory.string());
  }

  const Share& share_;
  Scenario scenario_;  // A copy, whose faults are aimed in the shared memory.
  Site site_;
  FolderLocks locks_;
  RelayPorts ports_;
  std::optional<Placement> placement_;
  std::uint64_t digest_ = 0;
  std::optional<SharedMemory> memory_;
};

}  // namespace

Result<RunOutcome> run_scenario(const Scenario& scenario, const RunOptions& options) {
  Venue venue(scenario, options);
  return venue.set_up()
      .and_then([&] { return conduct(venue.site(), options.cast, venue.ports()); })
      .and_then([&](const RunOutcome& outcome) {
        return venue.clear_away().map([&] { return outcome; });
      });
}

}  // namespace leash::lab
