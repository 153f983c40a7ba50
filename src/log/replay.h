// Works out what the motors were told on each tick, from the log alone.
#pragma once

#include <cstdint>

#include "log/reader.h"

namespace leash::log {

enum class Source : std::uint8_t {
  kPlan,   // A leased tick.
  kBrake,  // No lease, and not yet zero.
  kStop,   // No lease, and zero.
};

struct Row {
  Tick tick = 0;
  Velocity command;
  Source source = Source::kStop;
  const Schedule* schedule = nullptr;  // Null for kStop. Valid only during the call.
  // False: the log cannot tell what this tick did, or whether it ran. This is one candidate.
  bool confirmed = false;
};

class RowVisitor : public Visitor {
 public:
  // A row belongs to the last Boot that on_record gave. Its ticks never fall in that boot. A tick
  // on which nothing was commanded has no row, nor has rest after a boot's last record.
  virtual void on_row(const Row& row) = 0;
};

// Reads the log as read() does, and gives the rows too.
Result<> replay(io::Disk& disk, RowVisitor& visitor);

}  // namespace leash::log
