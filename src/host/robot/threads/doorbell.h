// Wakes a loop from a thread that may not allocate or lock, as Loop::post() does.
#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <optional>
#include <system_error>

#include "io/disk/descriptor.h"
#include "io/loop.h"

namespace leash::host {

class Doorbell {
 public:
  // The loop calls `answer` at least once after each ring.
  Doorbell(io::Loop& loop, const std::function<void()>& answer) {
    if (!fd_.is_open()) throw std::system_error(errno, std::generic_category(), "eventfd");
    watch_.emplace(loop, fd_.number(), [this, answer] {
      eventfd_t rings = 0;
      eventfd_read(fd_.number(), &rings);
      answer();
    });
  }

  // From any thread, or a signal handler. Never blocks.
  void ring() const { eventfd_write(fd_.number(), 1); }

 private:
  io::Descriptor fd_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::optional<io::Watch> watch_;
};

}  // namespace leash::host
