// The shipped robot, relay and server logic in seeded virtual time. See docs/scenarios.md.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "lab/records/records.h"
#include "lab/scenario/scenario.h"

namespace leash::sim {

// Sees the records that tell how the fleet fares, as they are written.
class Onlooker {
 public:
  virtual ~Onlooker() = default;
  virtual void see(lab::NodeIndex /*robot*/, const records::Motor& /*motor*/) {}
  virtual void see(lab::NodeIndex /*robot*/, const records::Trip& /*trip*/) {}
  virtual void see(const records::Life& /*life*/) {}
};

// Leaves a sealed folder for the audit. One scenario gives one folder, byte for byte.
Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir,
                  Onlooker& onlooker);
Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir);

}  // namespace leash::sim
