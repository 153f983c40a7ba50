// The shipped robot, relay and server logic in seeded virtual time. See docs/scenarios.md.
#pragma once

#include <cstddef>
#include <filesystem>

#include "base/result.h"
#include "lab/records/records.h"
#include "lab/scenario/scenario.h"

namespace leash::sim {

// Sees the records that tell how the fleet fares, as they are made.
class Onlooker {
 public:
  virtual ~Onlooker() = default;
  virtual void see(lab::NodeIndex /*robot*/, const records::Motor& /*motor*/) {}
  virtual void see(lab::NodeIndex /*robot*/, const records::Trip& /*trip*/) {}
  virtual void see(const records::Life& /*life*/) {}
};

struct Options {
  // At most. Only a fleet of thousands can use more than one, and the result is the same.
  std::size_t threads = 1;
  Onlooker* onlooker = nullptr;  // Called on all of those threads.
};

// Leaves a sealed folder for the audit. One scenario gives one folder, byte for byte.
Result<> simulate(const lab::Scenario& scenario, const std::filesystem::path& dir,
                  const Options& options = {});

}  // namespace leash::sim
