// The stretches of wall-clock time that a log has records of.
#pragma once

#include <vector>

#include "log/inspect/boots.h"

namespace leash::log {

class Coverage {
 public:
  void begin_boot() { joins_ = false; }
  // Ticks that the boot ran next.
  void add(Window stretch);
  // What it lacks of `asked`, in order. An open end asks only for as much as there is.
  [[nodiscard]] std::vector<Window> holes_in(Window asked) const;

 private:
  std::vector<Window> stretches_;
  bool joins_ = false;
};

}  // namespace leash::log
