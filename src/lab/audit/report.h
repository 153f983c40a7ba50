// What an audit finds. docs/audit.md defines each figure.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "guard/limits.h"
#include "lab/audit/distribution.h"
#include "lab/audit/figures/media_use.h"
#include "lab/audit/promises/verdict.h"

namespace leash::audit {

// Where a frame's time goes, for the plans that drove.
enum Stage : std::uint8_t { kToModel, kInModel, kToRelay, kToMotor, kCaptureToMotor, kDriving };
inline constexpr std::array<std::string_view, 6> kStageNames = {
    "capture_to_model", "in_model",         "model_to_relay",
    "relay_to_motor",   "capture_to_motor", "driving"};
using Budget = std::array<Distribution, kStageNames.size()>;

// Of a group, a relay's robots or one robot.
struct Share {
  double metres = 0;
  double wanting_s = 0;
  double weighted_wanting_s = 0;
  double server_s = 0;
  double wait_max_s = 0;
  // Server time per weighted second of wanting to move, where the whole fleet's is 1.
  double against_weight = 0;
};

// Of one place's robots.
struct Ride {
  double metres = 0;
  double fresh_share = 0;
  double jolts_per_m = 0;
  double stops_per_100m = 0;
  double wait_max_s = 0;
};

struct FaultMark {
  std::string kind;
  std::string target;
  Duration at{};
  Duration until{};

  // What it cost the robots that it can touch.
  std::int64_t robots = 0;
  std::optional<double> metres_lost;  // Against a simulated twin without it, if there is one.
  Duration longest_lapse{};
  bool overlaps = false;  // Its spell has other faults, which may cost the same metres.
};

// Faults that come together. See spells_of().
struct SpellMark {
  std::size_t first = 0;  // Among the report's faults.
  std::size_t end = 0;
  Duration calm_from{};  // When the faults before it had all been made or undone.
  Duration at{};
  Duration until{};
  // Of the whole fleet, in m/s. None where the run has no whole second of that time.
  std::optional<double> pace_before;
  std::optional<double> pace_during;
  std::optional<double> metres_lost;  // Against a twin with none of its faults.
  Duration longest_lapse{};           // Whole. Not one that fits an order, or another spell.
};

// One fault of relays, as their robots felt it.
struct Failover {
  FaultMark fault;
  Distribution without_lease;  // Each robot's longest lapse in the seconds after the fault.
  Distribution before;         // The same in the seconds before it.
  std::int64_t robots_stopped = 0;
};

// Of all the nodes in one role.
struct Cost {
  std::int64_t nodes = 0;
  Duration cpu{};
  Duration most_cpu{};  // Of one node.
  std::int64_t peak_memory_bytes = 0;
  std::int64_t sent_bytes = 0;
  std::int64_t received_bytes = 0;
};

struct Report {
  std::int64_t broken_promises = 0;
  std::vector<std::string> findings;  // The first violations of each promise, as sentences.
  Verdict verdict;
  guard::Limits limits;
  std::int64_t robots = 0;
  std::vector<std::string> crashes;    // Of any node, as sentences.
  std::vector<std::string> unchecked;  // What these records cannot show.

  // False for robots' logs alone. Then nothing below is known.
  bool witnessed = true;
  std::uint64_t seed = 0;
  std::int64_t relay_count = 0;
  std::int64_t slots = 0;
  Duration warmup{};
  Duration duration{};

  double metres = 0;
  double metres_per_server_s = 0;
  double trips_per_hour = 0;
  double stops_per_100m = 0;
  double jolts_per_m = 0;
  double unleased_share = 0;
  double fresh_share = 0;
  double planned_time_share = 0;  // It also counts the time of robots that gave no ticks.
  double wait_p99_s = 0;
  double wait_max_s = 0;
  double pool_busy = 0;
  double wasted_share = 0;
  double unused_frame_share = 0;
  std::int64_t relay_moves = 0;
  MediaUse media;
  std::map<std::string, Ride> places;
  std::map<std::string, Share> groups;
  std::map<std::string, Share> relays;
  std::vector<double> robots_against_weight;  // Sorted; only robots that wanted to move.

  // One entry for each second of the run, warm-up included.
  std::vector<double> metres_by_second;
  std::vector<double> fresh_share_by_second;
  std::vector<double> pool_busy_by_second;

  std::vector<FaultMark> faults;
  std::vector<FaultMark> orders;
  std::vector<SpellMark> spells;
  std::vector<Failover> failovers;
  Budget budget;
  std::map<std::string, Cost> costs;  // By "robots", "relays", "servers" or an equipment's name.

  // Sets broken_promises and findings from the verdict.
  void sum_up();
};

// By nearest rank. Zero if there are none.
double quantile(const std::vector<double>& sorted, double share);

}  // namespace leash::audit
