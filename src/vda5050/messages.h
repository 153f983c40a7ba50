// What a fleet manager sends, read and checked against all that needs no state.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "vda5050/settings.h"

namespace leash::vda5050 {

inline constexpr std::size_t kMaxMessageBytes = 2 << 20;
inline constexpr std::size_t kMaxIdBytes = 200;
inline constexpr std::size_t kMaxNodes = 1000;    // In a message, and yet to be traversed.
inline constexpr std::size_t kMaxActions = 1000;  // Likewise.
inline constexpr double kLeastSpeed = 0.01;       // Of an edge, in m/s.

// An entry of the state's `errors`.
struct Problem {
  std::string type;
  std::string description;
  std::map<std::string, std::string> references;
  bool fatal = false;

  bool operator==(const Problem&) const = default;
};

struct Action {
  std::string id;
  std::string type;
  std::string instruction;  // Only on a node.
  std::string timestamp;    // Only of an instant action: its message's.

  bool operator==(const Action&) const = default;
};

struct Edge {
  std::string id;
  std::optional<double> max_m_s;
};

struct Node {
  std::string id;
  std::uint32_t sequence = 0;
  bool released = false;
  double x = 0;
  double y = 0;
  double within_m = 0;
  std::optional<double> theta;
  double within_rad = 0;
  std::string instruction;  // Only the first node's may be empty.
  std::vector<Action> actions;
  // The one that leads here, whose sequenceId is one less. The first node has none.
  Edge edge;

  [[nodiscard]] bool has_edge() const { return !edge.id.empty(); }
};

struct Order {
  std::string id;
  std::uint32_t update = 0;
  std::vector<Node> nodes;  // The first is released.
  std::string timestamp;

  // The references by which a fleet manager knows which of its messages is meant.
  [[nodiscard]] Problem problem(std::string type, std::string description) const;
};

tl::expected<Order, Problem> read_order(std::string_view text, const Settings& settings);
tl::expected<std::vector<Action>, Problem> read_instant_actions(std::string_view text,
                                                                const Settings& settings);

// At most that many bytes of UTF-8, with no character cut in two.
std::string shorten(std::string text, std::size_t bytes);

}  // namespace leash::vda5050
