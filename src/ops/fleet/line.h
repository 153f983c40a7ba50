// A site's line to the servers that it shares with other sites, and a customer's to its hub.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ops/fleet/pools.h"
#include "ops/fleet/registry.h"

namespace leash::ops {

// A server has dialled a relay by this long after both have started.
inline constexpr std::uint64_t kLinkedWithinMs = 10'000;

// The shared servers that any site of a region hears.
class SharedServers {
 public:
  void add(const States& site);

  // With no `name`, any replica of that pool.
  [[nodiscard]] std::optional<std::uint32_t> heard_ms_ago(const std::string& pool,
                                                          const std::string& name) const;
  // Some have run for long enough to have dialled every site.
  [[nodiscard]] bool have_settled() const { return have_settled_; }

 private:
  std::map<std::pair<std::string, std::string>, std::uint32_t> heard_ms_ago_;
  bool have_settled_ = false;
};

struct Line {
  // A site that hears no shared server cannot tell whether they run. Only other sites can show that
  // its line is cut.
  enum State : std::uint8_t { kUnknown, kWell, kThin, kSilent, kCut };
  static constexpr auto kStates =
      std::to_array<std::string_view>({"unknown", "well", "thin", "silent", "cut"});

  State state = kUnknown;
  bool never_heard = false;  // The site should have shared servers, and remembers none.
  // Most of its shared servers have at least these, so no one pool's trouble counts against the
  // line.
  std::optional<double> round_trip_s;
  double queued_s = 0;
  double loss = 0;
  std::optional<double> mbit_s;  // What it carries, if that limits the robots.

  // So the silence of a shared server says nothing of that server.
  [[nodiscard]] bool is_down() const { return state >= kSilent; }
};

// `takes_turns`: the site's own servers are too few for its robots.
Line line_to(Servers servers, const States& states, const SharedServers& region, bool takes_turns);

// A customer's line that holds its robots back.
struct CustomersLine {
  std::string_view site;
  const ThinLine* line = nullptr;  // As the robot whose frames fit worst has it.

  [[nodiscard]] std::string words() const;
};

// Worst first.
std::vector<CustomersLine> thin_lines(const Registry& registry);

}  // namespace leash::ops
