// The speed limit on disk: `speed_limit.N`, with a line for each limit, in m/s or "inf". The last
// whole line of the highest N counts.
#pragma once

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
  // On return the limit outlasts the process. Call it again at sync_due(), and then it outlasts a
  // power cut too.
  Result<> save(Instant now, double m_s);
  [[nodiscard]] Instant sync_due() const { return sync_due_; }

 private:
  Result<> start_anew(double m_s);

  io::Disk& disk_;
  std::uint64_t number_ = 0;
  std::unique_ptr<io::File> file_;  // Null if the next line needs a new one.
  int lines_ = 0;
  std::optional<double> saved_;  // Absent while that is in doubt.
  Instant synced_at_ = Instant::min();
  Instant sync_due_ = kNever;
};

}  // namespace leash::host
