// One picture of the whole fleet, from what its relays say round after round.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "ops/fleet/keyrings.h"
#include "ops/fleet/overview.h"
#include "ops/fleet/verdict.h"
#include "ops/poller.h"
#include "units/units.h"

namespace leash::ops {

class Monitor {
 public:
  struct Sample {
    Instant at;
    double unix_s = 0;
    Figures figures;
  };

  Monitor() = default;
  // Of one site among several.
  explicit Monitor(std::string site) : site_(std::move(site)) {}
  Monitor(const Monitor&) = delete;
  Monitor& operator=(const Monitor&) = delete;

  // `now` rises from call to call, and `unix_s` only labels the history.
  void update(Instant now, double unix_s, Poll round, const Surroundings& region = {});
  // One that only a comparison with other sites shows. It lasts until the next update.
  void add(Finding finding);

  // These hold until the next update.
  [[nodiscard]] const Poll& round() const { return round_; }
  [[nodiscard]] const Overview& fleet() const { return *fleet_; }
  [[nodiscard]] const std::vector<Finding>& findings() const { return findings_; }
  [[nodiscard]] const std::deque<Sample>& history() const { return history_; }
  // From which another Monitor comes to the same verdict. `age` has passed since the round began.
  [[nodiscard]] States states(Duration age = {}) const;

 private:
  static constexpr std::size_t kSamples = 600;

  // A relay's last minute of calls did happen, though it has stopped answering.
  void keep_outcomes(Instant now);
  // Nor does its silence end an order.
  void keep_orders();

  std::string site_;
  Poll round_;
  KeyringMemory keyrings_;
  std::vector<wire::Order> orders_;
  // When each relay process last answered, and its calls as of then.
  std::map<std::pair<std::string, std::uint64_t>, std::pair<Instant, std::vector<Outcomes>>> calls_;
  Registry registry_;
  std::optional<Overview> fleet_{std::in_place, round_.states, registry_};
  std::vector<Finding> findings_ = judge(*fleet_);
  std::deque<Sample> history_;
};

}  // namespace leash::ops
