// Reads a robot's log, all its boots in order, in constant memory.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "guard/units.h"
#include "io/disk/disk.h"
#include "log/record.pb.h"

namespace leash::log {

// Something that should be in the log and is not. A torn tail is no damage.
struct Damage {
  std::string segment;
  std::string what;  // A sentence for the operator.
};

class Visitor {
 public:
  virtual ~Visitor() = default;

  // Each intact record once, in order. A boot's first is its Boot.
  virtual void on_record(const Record& /*record*/) {}
  // After each batch: see Batch.ticks_run.
  virtual void on_ticks_run(Tick /*ticks_run*/) {}
  virtual void on_damage(const Damage& /*damage*/) {}
};

// Fails only if the folder cannot be listed, or was written by a later release.
Result<> read(io::Disk& disk, Visitor& visitor);

}  // namespace leash::log
