// Tells how a run is going, on standard error.
#pragma once

#include <cstddef>
#include <string>

#include "lab/run/supervisor.h"

namespace leash::lab {

// A terminal gets one line that is kept current. A file gets a line every ten seconds. Both get a
// line for each fault and crash.
class ProgressLine {
 public:
  ProgressLine(const Site& site, const Supervisor& supervisor);
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  void show(Duration time);

 private:
  void say(const std::string& line) const;

  const Site& site_;
  const Supervisor& supervisor_;
  const bool terminal_;
  Duration next_status_{};
  std::size_t faults_told_;
  std::size_t crashes_told_ = 0;
};

}  // namespace leash::lab
