// A fleet and its faults, as `leash run` and `leash sim` take them. See docs/scenarios.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "base/ride.h"
#include "base/unnamed.h"
#include "config/document.h"
#include "guard/limits.h"
#include "lab/scenario/base.h"
#include "lab/scenario/fault.h"
#include "lab/scenario/order.h"
#include "lab/scenario/person.h"
#include "lab/scenario/place.h"
#include "lab/scenario/radio.h"
#include "lab/scenario/skewed_clock.h"
#include "wire/network.h"

namespace leash::lab {

// One direction of a link.
struct LinkQuality {
  Duration delay{};
  Duration jitter{};     // A uniform extra, drawn once for each burst.
  double loss = 0;       // For each datagram.
  double duplicate = 0;  // Likewise.

  Duration draw_delay(Random& random) const {
    return delay + Duration(random() % (jitter.count() + 1));
  }
};

// What the machines and the wires between them add to every link. Only the simulator heeds it.
struct Wires {
  Duration median{};  // For a short message.
  double sigma = 0;   // Each message's time is lognormal.
  double bit_s = 0;   // A message's size adds to its median. 0: it does not.
};

struct RobotGroup {
  std::string name = "pickers";
  NodeRange nodes;
  guard::Limits limits;  // The scenario's, but for what the group sets itself.
  BaseSpec base;
  double weight = 1;
  config::Range trip_m{10, 40};
  config::Range dwell_s{0, 0};
  std::optional<double> bend_rad;  // The most between one trip's bearing and the next's.
  bool chain = false;              // A trip that follows another at once is chained to it.
  bool in_step = false;
  double camera_fps = 15;
  Duration camera_delay{};
  std::size_t frame_bytes = 24 * 1024;
  LinkQuality radio{.delay = 3ms, .jitter = 1ms};
  Duration sync_delay{};
  std::string model_version;  // Only this version may plan for the group. Empty: any.
  std::string fallback_version;
  double priority = 0;      // The everyday weight. 0: `weight`, which is the key's.
  bool until_done = false;  // At a trip's end, only the model's `done` parks the robot.
  std::size_t goal_bytes = 0;
  int views = 0;          // Cameras besides the main one.
  Duration views_lead{};  // They fire this long before it.
  int past_frames = 0;    // Earlier images of the main camera that go with each frame.
  Duration past_frames_apart{};
  bool mid_cycle = false;  // Each robot starts at a random point of its cycle of trip and dwell.
  std::vector<std::size_t> radios;  // Indices into Scenario::radios, one for each interface.

  // Of all the images that go with one frame.
  [[nodiscard]] std::size_t image_bytes() const { return (1 + views + past_frames) * frame_bytes; }
  // All of a burst's bytes if it is as large as a piece of a frame, and otherwise none.
  [[nodiscard]] std::int64_t counted_as_frame(std::size_t bytes) const {
    const std::size_t least = std::min(image_bytes(), wire::kMaxDatagramBytes);
    return bytes < least ? 0 : static_cast<std::int64_t>(bytes);
  }
};

// How `leash run` connects a server to the fake model. The simulator always uses kBuiltin.
enum class Adapter : std::uint8_t { kBuiltin, kOpenpi, kKserve };

inline constexpr int kMaxBatch = 64;
inline constexpr int kMaxPod = 64;
inline constexpr config::Range kModelMs{0.1, 600'000};
// The keys of a server group that `latencies_ms` stands in for.
inline constexpr std::array<std::string_view, 6> kCurveKeys = {
    "median_ms", "sigma", "tail_share", "tail_from_ms", "tail_alpha", "tail_cap_ms"};

// How a fake model misbehaves. Times count from the start of the run.
struct ModelFlaws {
  Duration compile{};  // Added to the first run of each size above one.
  int fails_over_rows = kMaxBatch;
  Duration failing_from{};
  Duration failing_until = Duration::max();
  std::string reloaded_version;
  Duration reload_at{};           // The flaws below begin then.
  int computes_rows = kMaxBatch;  // The rest of a batch is zeros.
  bool reverses_rows = false;

  // Whether this row, counted from 0, gets anything but its own answer.
  [[nodiscard]] bool wrongs(Duration time, int row, int rows) const {
    return time >= reload_at && (row >= computes_rows || (reverses_rows && 2 * row + 1 != rows));
  }
};

struct ServerGroup {
  std::string name = "pool";
  NodeRange nodes;  // One for each GPU.
  int pod = 1;      // The most GPUs behind one process.
  int slots = 1;
  int batch = 1;  // The most frames in one call.
  double batch_cost = 0.26;
  std::vector<double> batch_curve;  // In place of that: times for 1, 2, ... frames, in any unit.
  int runs_at_once = 0;             // Further calls wait their turn. 0: as many as it is given.
  int dynamic_batch = 1;   // The model itself merges waiting calls, up to this many frames.
  Duration queue_delay{};  // How long it waits for that many.
  Duration way{};          // Added to each call, while the fake model is free for the next.
  std::string model_version = "fake-1";
  bool names_loads = true;
  Unnamed cannot_name;  // As in a server's config. It has the load if !names_loads.
  Duration median = 350ms;
  double sigma = 0.12;
  double tail_share = 0.02;
  Duration tail_from = 450ms;
  double tail_alpha = 1.6;
  Duration tail_cap = 5s;
  std::vector<double>
      latencies_ms;             // If there are any, each draw is one of them and not the curve.
  Duration cancel_step = 35ms;  // Zero: work cannot be stopped.
  double bad_share = 0;
  ModelFlaws flaws;
  bool says_done = false;
  Adapter adapter = Adapter::kBuiltin;
  // Models that are already running, in place of the fake one. The GPUs take them in turn.
  std::vector<std::string> model_url;

  // How many times as long a run of so many frames takes as a run of one.
  [[nodiscard]] double batch_factor(int frames) const {
    if (batch_curve.empty()) return 1 + batch_cost * (frames - 1);
    return batch_curve.at(static_cast<std::size_t>(frames) - 1) / batch_curve.front();
  }
  // The slots that have hardware behind them.
  [[nodiscard]] int real_slots() const {
    return runs_at_once > 0 ? std::min(slots, runs_at_once) : slots;
  }
};

struct RelayGroup {
  NodeRange nodes;
  NodeRange founders;  // The rest join late, and nobody is given their addresses.
  Duration max_wait = 15s;
  bool uplink_all = false;
  Ride ride = Ride::kAuto;
};

struct Node {
  std::string name;  // Such as "pickers:7".
  wire::Role role = wire::Role::kRobot;
  std::size_t group = 0;  // An index into Scenario::robots, servers or persons.
  Duration start_at{};
  std::uint64_t seed = 0;  // From the scenario's seed and the name alone.
  SkewedClock clock;
  double cpu_factor = 1;  // The simulated processor takes this many times as long as a usual one.
  std::size_t place = 0;  // An index into Scenario::places, if there are any.
};

struct Scenario {
  std::string text;  // The file as it was read.
  std::uint64_t seed = 1;
  Duration duration = 120s;
  Duration warmup = 10s;
  guard::Limits limits;  // What the fake model plans for, and the robots hold by default.
  Wires wires;
  std::vector<Place> places;
  std::vector<Radio> radios;
  RelayGroup relays;  // Of all places.
  std::vector<RobotGroup> robots;
  std::vector<ServerGroup> servers;
  std::vector<Fault> faults;
  std::vector<Ambush> ambushes;
  std::vector<Order> orders;
  std::vector<PersonGroup> persons;

  std::map<std::string, NodeRange, std::less<>> groups;  // Of every kind, by name.
  // Robots first, so a robot's NodeIndex also counts robots. Then relays, servers, operators and
  // persons.
  std::vector<Node> nodes;
  // Each making and undoing before end(), in order of time. A fault that ends at the instant at
  // which another begins is undone first.
  std::vector<FaultEvent> timeline;

  [[nodiscard]] Duration end() const { return warmup + duration; }
  [[nodiscard]] bool measures(Duration time) const { return warmup <= time && time < end(); }
  [[nodiscard]] NodeIndex robot_count() const { return relays.nodes.first; }
  [[nodiscard]] std::int64_t slot_count() const;
  [[nodiscard]] bool is_person(NodeIndex node) const {
    return !persons.empty() && node >= persons.front().nodes.first;
  }
  [[nodiscard]] bool has_media() const { return !radios.empty() || !places.empty(); }
  // Then `leash run` gives the adapters as much to decode as real cameras would.
  [[nodiscard]] bool names_adapter() const {
    return std::ranges::any_of(
        servers, [](const ServerGroup& group) { return group.adapter != Adapter::kBuiltin; });
  }
  // Those of the group whose plans expire last.
  [[nodiscard]] const guard::Limits& loosest_limits() const;
  [[nodiscard]] const RobotGroup& robot_group(NodeIndex node) const {
    return robots[nodes[node].group];
  }
  [[nodiscard]] const ServerGroup& server_group(NodeIndex node) const {
    return servers[nodes[node].group];
  }
  // The nodes that share a process with `node`. That process has the name of the first.
  [[nodiscard]] NodeRange pod_of(NodeIndex node) const;
  [[nodiscard]] bool has_process(NodeIndex node) const { return pod_of(node).first == node; }
  // A customer's robot goes by PLACE/NAME. See node_in().
  [[nodiscard]] wire::Identity identity(NodeIndex node) const;
  // As records name what a fault strikes, other than the nodes of its target.
  [[nodiscard]] std::string model_name(NodeIndex gpu) const { return nodes[gpu].name + "/model"; }
  [[nodiscard]] std::optional<NodeIndex> find(std::string_view name) const;
  // GROUP, GROUP:3, GROUP:0-39 or GROUP:25%.
  [[nodiscard]] Result<NodeRange> resolve(std::string_view target) const;
  // The relays that a `steering` fault strikes, given how many robots each relay has now.
  [[nodiscard]] RelaySet aim(const Fault& fault, std::span<const std::uint32_t> steered) const;
  // The lowest of the `speed_limit` faults that are in force, or guard::kNoSpeedLimit.
  [[nodiscard]] std::int32_t speed_limit_um_s(NodeIndex robot, Duration time) const;
  // Whose addresses `node` starts with. A relay has all the founders of its place. Another node has
  // at most three.
  [[nodiscard]] std::vector<NodeIndex> first_relays(NodeIndex node) const;
  // What an estate's keyring lists for a hub, or a config for a customer's robot: some hubs of each
  // place that it can reach, in no order of distance. None for any other node.
  [[nodiscard]] std::vector<NodeIndex> first_hubs(NodeIndex node) const;
  // The sites that a server's key names: if it is shared, each place with relays that it can reach.
  [[nodiscard]] std::vector<wire::Site> sites_of(
      NodeIndex server, const std::function<std::string(NodeIndex)>& address_of) const;
};

// A robot's name in a scenario and in records, from the one that nodes know it by.
inline std::string_view node_in(std::string_view name) { return name.substr(name.find('/') + 1); }

// `part` is "3", "0-39" or "25%". A share is rounded to whole nodes, and is at least one.
std::optional<NodeRange> select(NodeRange group, std::string_view part);

// Real processes refuse the faults that only the simulator can make.
enum class Runner : std::uint8_t { kSimulator, kProcesses };

Result<Scenario> load_scenario(const std::filesystem::path& file,
                               Runner runner = Runner::kSimulator);
// `file` is only named in errors.
Result<Scenario> parse_scenario(std::string text, const std::filesystem::path& file = "scenario");

}  // namespace leash::lab
