// The speed limit on disk, as the name of an empty file: `speed_limit=0.3`, in m/s, or "inf". A
// change is one rename, which no crash can tear.
#pragma once

#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "io/disk/disk.h"
#include "units/units.h"

namespace leash::host {

// One thread at a time uses it. Every call may wait for the disk.
class LimitFile {
 public:
  explicit LimitFile(io::Disk& disk) : disk_(disk) {}

  // Call it first. Infinity if none was ever saved.
  Result<double> load();
  // On return, no restart finds a higher limit. The log's syncs share the disk, so one that keeps
  // changing is saved a fifth too low, and seldom raised. Call it again at next_due(). Each
  // call also saves the limit anew if its file has gone.
  Result<> save(Instant now, double m_s);
  [[nodiscard]] Instant next_due() const;

 private:
  [[nodiscard]] Instant raise_due() const;
  Result<> find();
  Result<> write(Instant now, double m_s);

  io::Disk& disk_;
  std::vector<std::string> names_;
  std::optional<double> saved_;  // Absent while that and `names_` are in doubt.
  double limit_ = HUGE_VAL;
  Instant steady_at_ = Instant::min();
  Instant written_at_ = Instant::min();
};

}  // namespace leash::host
