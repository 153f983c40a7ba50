#include "lab/run/run.h"

#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <thread>

#include "base/try.h"
#include "host/entropy.h"
#include "keys/key_files.h"
#include "lab/records/folder.h"
#include "lab/run/crowd.h"
#include "lab/run/machines.h"
#include "lab/run/process/processors.h"

namespace leash::lab {
namespace {

namespace fs = std::filesystem;

constexpr double kMostRobotsPerProcessor = 75;
constexpr double kSavedBySharing = 0.5;  // Of what a robot costs, with its part of the other nodes.
constexpr std::size_t kNodesOfACarrier = 200;

// The steps before and after a run. Those that can find bad input touch no earlier run's folder.
class RunSetup {
 public:
  RunSetup(const Scenario& scenario, const RunOptions& options)
      : share_(options.share),
        lone_robots_(options.lone_robots),
        scenario_(scenario),
        site_{scenario_, options.dir, options.disks.empty() ? options.dir : options.disks} {}

  [[nodiscard]] const Site& site() const { return site_; }

  Result<> set_up() {
    TRY(share_.machines.empty() ? take_all_nodes() : take_share());
    site_.crowds = form_crowds(scenario_, site_.robots(), lone_robots_);
    TRY(check_size());
    TRY(lock(site_.dir));
    if (std::error_code missing; !fs::equivalent(site_.disks, site_.dir, missing))
      TRY(lock(site_.disks));
    TRY(bind_relays());
    if (scenario_.has_media()) TRY(bind_carriers());
    TRY(share_.rejoin ? rejoin() : begin());
    for (const RelaySet* struck = site_.struck; Fault & fault : scenario_.faults) {
      fault.struck = {struck++, [](const RelaySet*) {}};
    }
    return {};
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
    site_.dial_from = TRY(io::parse_address("127.0.0.1:0"));
    site_.relay_addresses.assign(scenario_.relays.nodes.size(), site_.dial_from);
    return {};
  }

  Result<> take_share() {
    if (share_.me >= share_.machines.size()) {
      return fail("--me {}: the machines count from 0 to {}", share_.me,
                  share_.machines.size() - 1);
    }
    placement_ = TRY(place(scenario_, share_.machines, share_.rules));
    site_.nodes = placement_->nodes_on(share_.me);
    site_.relay_addresses = placement_->relay_addresses(scenario_);
    site_.machines = placement_->machines;
    site_.me = share_.me;
    site_.dial_from = {site_.machines[share_.me].ip, 0};
    digest_ = placement_->digest + share_.me;
    site_.keyring = TRY(io::read_keyring(share_.keyring));
    return {};
  }

  // The limit is far more than a machine can drive, but not so many as to bring it down.
  [[nodiscard]] Result<> check_size() const {
    const double processors = usable_processors();
    const double most = std::max(1000.0, 200 * processors);
    std::size_t sharing = 0;
    for (const Crowd& crowd : site_.crowds) sharing += crowd.size();
    const double saved = kSavedBySharing * static_cast<double>(sharing);
    if (static_cast<double>(site_.nodes.size()) - saved > most) {
      return fail(
          "{} nodes are too many for this machine, which starts at most {:.0f}: use `leash sim`, "
          "lower --lone-robots, or spread them with --machines",
          site_.nodes.size(), most);
    }
    if (sharing > 0) {
      fmt::print(stderr, "{} of {} robots share processes, and their disks are simulated.\n",
                 sharing, site_.robots().size());
    }
    if (static_cast<double>(site_.robots().size()) - saved > kMostRobotsPerProcessor * processors) {
      fmt::print(stderr,
                 "{} robots will overload {:g} processors, and barely drive. `leash sim` has no "
                 "such limit.\n",
                 site_.robots().size(), processors);
    }
    return {};
  }

  // Keeps a second run out of the folder while any process of this one is alive.
  Result<> lock(const fs::path& folder) {
    std::error_code error;
    fs::create_directories(folder, error);
    if (error) return io::cannot("make the folder", folder, error);
    const io::Descriptor& open = locks_.emplace_back(folder, O_RDONLY | O_DIRECTORY);
    if (!open.is_open()) return io::cannot("open", folder);
    // The processes of a run that was just killed take a moment to go.
    for (Duration waited{}; waited < 2s; waited += 20ms) {
      if (::flock(open.number(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return {};
      std::this_thread::sleep_for(20ms);
    }
    return fail("another run is using {}: wait for it, or choose another folder", folder.string());
  }

  Result<> bind_relays() {
    const NodeRange relays = site_.scenario.relays.nodes;
    for (const NodeIndex node : site_.nodes) {
      if (!relays.contains(node)) continue;
      const int socket = TRY(io::bind_udp(site_.address_of(node)));
      site_.relay_sockets.emplace(node, socket);
      site_.relay_addresses[node - relays.first] = io::bound_address(socket);
    }
    return {};
  }

  Result<> bind_carriers() {
    Carriers& carriers = site_.carriers;
    carriers.run = stable_hash(scenario_.text);
    carriers.restarted = share_.rejoin;
    if (placement_) {
      carriers.addresses = placement_->carrier_addresses(scenario_);
      carriers.of_node = placement_->machine_of;
      carriers.of_medium = placement_->machines_of_media(scenario_);
      return carriers.bind(share_.me, share_.me + 1);
    }
    const std::size_t count =
        std::min(media_in(scenario_), 1 + site_.nodes.size() / kNodesOfACarrier);
    carriers.addresses.assign(count, site_.dial_from);
    carriers.of_node.resize(site_.nodes.size());
    for (std::size_t medium = 0; medium < media_in(scenario_); ++medium)
      carriers.of_medium.emplace_back(medium % count);
    return carriers.bind(0, count);
  }

  // A file outlasts every process. It belongs on a tmpfs, where no write can wait for a disk.
  Result<> share_memory(const io::Descriptor& file) {
    memory_ = file.map(site_.memory_bytes(), PROT_READ | PROT_WRITE);
    if (!memory_) return io::cannot("map", fmt::format("{} bytes", site_.memory_bytes()));
    site_.lay_out(memory_.get(), share_.rejoin);
    return {};
  }

  Result<> share_new_memory() {
    if (share_.memory.empty()) return share_memory(io::Descriptor());
    const io::Descriptor file(share_.memory, O_RDWR | O_CREAT | O_EXCL, 0600);
    if (!file.is_open()) {
      return fail("{}. If a run left it, remove it, or pass --rejoin",
                  io::cannot("create", share_.memory).value().message);
    }
    const int why = ::posix_fallocate(file.number(), 0, static_cast<off_t>(site_.memory_bytes()));
    if (why == 0) return share_memory(file);
    ::unlink(share_.memory.c_str());
    return io::cannot("make room for", share_.memory, {why, std::generic_category()});
  }

  Result<> begin() {
    TRY(share_new_memory());
    TRY(records::create_folder(site_.disks, scenario_.text));
    TRY(records::create_folder(site_.dir, scenario_.text));
    const Start start = placement_ ? TRY(agree_on_start(*placement_, share_.me, site_.keyring))
                                   : Start{{io::system_clock().now()}, host::entropy()};
    TRY(records::write_id(site_.dir, std::to_string(start.run_id)));
    site_.clock = start.clock;
    site_.checkpoint->clock = site_.clock;
    site_.checkpoint->digest = digest_;
    return {};
  }

  Result<> rejoin() {
    const io::Descriptor file(share_.memory, O_RDWR);
    if (::lseek(file.number(), 0, SEEK_END) != static_cast<off_t>(site_.memory_bytes())) {
      return fail("{} does not hold this machine's share of the run", share_.memory.string());
    }
    TRY(share_memory(file));
    site_.clock = site_.checkpoint->clock;
    if (site_.checkpoint->digest == digest_) return {};
    return fail("{} is from another run: rejoin with the flags that this machine started with",
                share_.memory.string());
  }

  const MachineShare& share_;
  std::size_t lone_robots_;
  Scenario scenario_;  // A copy, whose faults are aimed in the shared memory.
  Site site_;
  std::vector<io::Descriptor> locks_;
  std::optional<Placement> placement_;
  std::uint64_t digest_ = 0;
  std::shared_ptr<char> memory_;
};

}  // namespace

Result<RunOutcome> run_scenario(const Scenario& scenario, const RunOptions& options) {
  RunSetup setup(scenario, options);
  TRY(setup.set_up());
  RunOutcome outcome = TRY(conduct(setup.site(), options.cast));
  TRY(setup.clear_away());
  return outcome;
}

}  // namespace leash::lab
