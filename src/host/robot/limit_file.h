// The speed limit on disk: `speed_limit.N`, with a line for each limit, in m/s or "inf". The last
// whole line of the highest N counts.
#pragma once

#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>

#include "guard/units.h"
#include "io/disk/disk.h"

namespace leash::host {

// One thread at a time uses it. Every call may wait for the disk.
class LimitFile {
 public:
  explicit LimitFile(io::Disk& disk) : disk_(disk) {}

  // Call it first. Infinity if none was ever saved.
  Result<double> load();
  // On return, no restart finds a higher limit. The log's syncs share the disk, so one that keeps
  // changing is saved a fifth too low, and seldom raised. Call it again at exact_due().
  Result<> save(Instant now, double m_s);
  [[nodiscard]] Instant exact_due() const { return saved_ == limit_ ? kNever : steady_at_; }

 private:
  Result<> write(Instant now, double m_s);
  Result<> start_anew(double m_s);

  io::Disk& disk_;
  std::uint64_t number_ = 0;
  std::unique_ptr<io::File> file_;  // Null if the next line needs a new one.
  int lines_ = 0;
  std::optional<double> saved_;  // Absent while that is in doubt.
  double limit_ = HUGE_VAL;
  Instant steady_at_ = Instant::min();
  Instant written_at_ = Instant::min();
};

}  // namespace leash::host
