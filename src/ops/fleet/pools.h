// Servers by their pool, and a site's line to those that it shares with others.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "ops/state.pb.h"

namespace leash::ops {

using Servers = std::span<const ServerState* const>;

struct PoolSums {
  std::size_t servers = 0;  // That are heard.
  std::uint64_t slots = 0;
  std::uint64_t lent = 0;
  std::uint64_t busy = 0;
  std::uint64_t lost = 0;
};

// Servers with keys of their own count as "(shared)" or "(own)".
std::string pool_of(const ServerState& server);
// The slots that one pool's replicas had before some fell silent, and have no longer. Those that
// drained were meant to go.
std::uint64_t slots_lost(Servers replicas);
// Of all that are remembered. `lent` and `busy` are left to add_loans().
std::map<std::string, PoolSums> pools_of(Servers servers);
void add_loans(const States& states, std::map<std::string, PoolSums>& pools);
// Such as "The pool zone-a has lost 3 of its 18 slots". Empty if none has lost any.
std::string losses_of(const std::map<std::string, PoolSums>& pools);

struct Line {
  // A site that hears no shared server cannot tell whether they run. Only other sites can show that
  // its line is cut.
  enum State : std::uint8_t { kUnknown, kWell, kThin, kSilent, kCut };
  static constexpr auto kStates =
      std::to_array<std::string_view>({"unknown", "well", "thin", "silent", "cut"});

  State state = kUnknown;
  // Most of its shared servers have at least these, so no one pool's trouble counts against the
  // line.
  std::optional<double> round_trip_s;
  double queued_s = 0;
  double loss = 0;
  std::optional<double> mbit_s;  // What it carries, if that limits the robots.
};

Line line_to(Servers servers, const States& states);

// By model version. What robots with no pin want is divided among the versions that serve them, and
// is under "any" only while there are none.
struct SlotsWanted {
  double all = 0;
  double elastic =
      0;  // Beyond those of servers that are no pool's replicas, and within the site's cap.
};
std::map<std::string, SlotsWanted> slots_wanted(const States& states);

}  // namespace leash::ops
