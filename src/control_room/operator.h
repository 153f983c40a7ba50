// What `leash order` and Python's leash.Operator do. See docs/orders.md.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "wire/orders.pb.h"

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

// What the hubs tell a customer of its own site.
struct Accounts {
  std::string site;
  std::vector<std::string> given;  // Each is an ops::RelayState.
  std::vector<std::string> silent_hubs;
  std::vector<wire::Order> orders;
  std::function<bool(const std::string& id)> is_lifted = [](const auto&) { return false; };
};

// Each call blocks. An Error means bad input, and that nothing was changed.
struct Operator {
  std::filesystem::path key_file;
  std::vector<std::string> relays;  // A key for several sites has their addresses itself.
  // The relays were chosen on purpose and the key by default, so a key that leads elsewhere is
  // refused.
  bool insists_on_relays = false;
  // A call asks it every few milliseconds. From then on, the call sends nothing, and says how far
  // it has got.
  std::function<bool()> is_interrupted = [] { return false; };

  [[nodiscard]] Result<Reply> hold(const Robots& robots, const Manner& manner) const;
  [[nodiscard]] Result<Reply> limit(double m_s, const Robots& robots, const Manner& manner) const;
  // Each robot keeps its frames as clips, until it has kept `mb`. It never waits.
  [[nodiscard]] Result<Reply> record(double mb, const Robots& robots, const Manner& manner) const;
  [[nodiscard]] Result<Reply> model(const std::string& version, const std::string& fallback,
                                    const Robots& robots, const Manner& manner) const;
  // Only the faults that stand now. It always waits, and clears nothing once it has ended.
  [[nodiscard]] Result<Reply> clear(const Robots& robots, const Manner& manner) const;
  [[nodiscard]] Result<Reply> lift(const std::string& id, const Manner& manner) const;
  // Takes an order that is in force to each site that lacks it, under the same id.
  [[nodiscard]] Result<Reply> repeat(const std::string& id, const Manner& manner) const;
  // Does so for each hold and limit that is for the whole region, with a Reply for each, and one
  // for the reading. Nothing that frees or steers a robot is copied unasked, since any one site
  // could have made it up.
  // It also lifts the hold of a new site that has all of the region's orders.
  [[nodiscard]] Result<std::vector<Reply>> repeat_restraints(const Manner& manner) const;
  [[nodiscard]] Result<Reply> list(bool history, const Manner& manner) const;
  // It is also an Error if no hub gives one.
  [[nodiscard]] Result<Accounts> accounts() const;
};

}  // namespace leash::control_room
