#include "host/robot/doorbell.h"

#include <sys/eventfd.h>

#include <system_error>
#include <utility>

namespace leash::host {

Doorbell::Doorbell(io::Loop& loop, std::function<void()> answer)
    : fd_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!fd_.is_open()) throw std::system_error(errno, std::generic_category(), "eventfd");
  watch_.emplace(loop, fd_.number(), [this, answer = std::move(answer)] {
    eventfd_t rings = 0;
    eventfd_read(fd_.number(), &rings);
    answer();
  });
}

void Doorbell::ring() const { eventfd_write(fd_.number(), 1); }

}  // namespace leash::host
