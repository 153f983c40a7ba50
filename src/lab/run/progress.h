// Tells how a run is going, on standard error.
#pragma once

#include <cstddef>
#include <string>

#include "lab/run/fleet.h"

namespace leash::lab {

// A terminal gets one line that is kept current. A file gets a line every ten seconds. Both get a
// line for each fault and crash.
class Progress {
 public:
  Progress(const Site& site, const Fleet& fleet);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  void show(Duration time);

 private:
  void say(const std::string& line) const;

  const Site& site_;
  const Fleet& fleet_;
  const bool terminal_;
  Duration next_status_{};
  std::size_t faults_told_;
  std::size_t crashes_told_ = 0;
};

}  // namespace leash::lab
