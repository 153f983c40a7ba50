// Wakes a loop from a thread that may not allocate or lock, as Loop::post() does.
#pragma once

#include <functional>
#include <optional>

#include "io/disk/descriptor.h"
#include "io/loop.h"

namespace leash::host {

class Doorbell {
 public:
  // The loop calls `answer` at least once after each ring.
  Doorbell(io::Loop& loop, std::function<void()> answer);
  Doorbell(const Doorbell&) = delete;
  Doorbell& operator=(const Doorbell&) = delete;

  // From any thread. Never blocks.
  void ring() const;

 private:
  io::Descriptor fd_;
  std::optional<io::Watch> watch_;
};

}  // namespace leash::host
