// How far a pool drives a fleet, and how large a pool must be. See docs/capacity.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/capacity/latencies/latencies.h"
#include "lab/capacity/sizing.h"
#include "lab/scenario/scenario.h"

namespace leash::capacity {

// From the relays, by server group. An empty name stands for every group that is not named.
using RoundTrips = std::map<std::string, double>;
// Each is like "30" or "cloud=30".
Result<RoundTrips> parse_round_trips(const std::vector<std::string>& items);

struct Question {
  lab::Scenario fleet;
  std::vector<double> latencies_ms;  // Sorted. If there are any, they replace every server's own.
  std::vector<std::int64_t> pools;   // In GPUs. Empty: the fleet's own.
  double fresh_share = 0.9;          // The wanted one.
  Batching batching;
  std::vector<std::string> remarks;  // On how its input was read.
  std::string base;                  // If not empty, it replaces every robot's own.
  RoundTrips round_trips_ms;
  std::optional<int> pod;  // It replaces every group's own.
};

struct AtExpiry {
  Duration expiry{};
  std::vector<Outcome> pools;  // Those that were asked about.
  double most_share = 0;       // That any pool gives.
  bool reachable = false;
  // The smallest pool that gives the wanted share, or else comes within kNearlyMost of the most.
  // It has no servers if none is of any use.
  Outcome fewest;
  // Likewise for the cells of all radios, in place of servers, on an ample pool.
  std::optional<Outcome> fewest_cells;
};

struct Answer {
  Question question;  // Its fleet has the measured latencies.
  std::vector<AtExpiry> expiries;
  std::vector<std::string> remarks;  // What a reader must know, as sentences.
  std::int64_t simulations = 0;
  std::int64_t broken_promises = 0;
};

std::int64_t cell_count(const lab::Scenario& fleet);
// The versions that robots are pinned to, where no server has that version or their fallback.
std::set<std::string> unserved_pins(const lab::Scenario& fleet);

// For expiries of 500 ms, 1,500 ms and the fleet's own. It forks, so call it before starting
// threads.
Result<Answer> answer(Question question, int jobs);

// Writes the whole fleet with each pool of the answer as a scenario, named like 500ms-200.toml.
Result<> save_scenarios(const Answer& answer, const std::filesystem::path& dir);

std::string to_text(const Answer& answer);
std::string to_json(const Answer& answer);

}  // namespace leash::capacity
