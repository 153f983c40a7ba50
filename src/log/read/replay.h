// Works out what the motors were told on each tick, from the log alone.
#pragma once

#include "log/read/course.h"
#include "log/read/reader.h"

namespace leash::log {

class RowVisitor : public Visitor {
 public:
  // A row belongs to the last Boot that on_record gave. Its ticks never fall in that boot, and a
  // Started, Brake, Rest or Missed comes after the rows of all earlier ticks. A tick has no row if
  // nothing was commanded, if its records are lost, or if it is rest after a boot's last record.
  virtual void on_row(const Row& row) = 0;
};

// Reads the log as a Reader does, and gives the rows too.
Result<> replay(io::Disk& disk, RowVisitor& visitor);
// The same for neighbouring segments, as if the log held no others.
Result<> replay(io::Disk& disk, std::span<const Segment> segments, RowVisitor& visitor);

}  // namespace leash::log
