// What `leash order` and Python's leash.Operator do. See docs/orders.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace leash::control_room {

// A robot must fit every part that is given.
struct Robots {
  bool all = false;
  std::optional<std::string> site;
  std::optional<std::vector<std::string>> names;
  std::optional<double> percent;
  std::optional<std::vector<double>> area;  // The x and y of two opposite corners, or of each.
};

struct Manner {
  std::string why;
  bool wait = false;
  bool force = false;  // For a version that no server has, or an id that no relay knows.
  double timeout_s = 10;
};

struct Reply {
  enum class Outcome { kWell, kNotObeyed, kFailed };

  Outcome outcome = Outcome::kWell;
  std::string json;
  std::string text;
  std::vector<std::string> problems;  // Sentences. One that is well may have some too.
};

// Each call blocks. An Error means bad input, and that nothing was changed.
struct Operator {
  std::filesystem::path key_file;
  std::vector<std::string> relays;  // A key for several sites has their addresses itself.

  [[nodiscard]] Result<Reply> hold(const Robots& robots, const Manner& manner) const;
  [[nodiscard]] Result<Reply> limit(double m_s, const Robots& robots, const Manner& manner) const;
  [[nodiscard]] Result<Reply> model(const std::string& version, const std::string& fallback,
                                    const Robots& robots, const Manner& manner) const;
  // Only the faults that stand now. It always waits, and then lifts its own order.
  [[nodiscard]] Result<Reply> clear(const Robots& robots, const Manner& manner) const;
  [[nodiscard]] Result<Reply> lift(const std::string& id, const Manner& manner) const;
  [[nodiscard]] Result<Reply> list(bool history, const Manner& manner) const;
};

}  // namespace leash::control_room
