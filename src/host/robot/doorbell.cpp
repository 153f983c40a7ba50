#include "host/robot/doorbell.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <system_error>
#include <utility>

namespace leash::host {

Doorbell::Doorbell(io::Loop& loop, std::function<void()> answer)
    : fd_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (fd_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
  watch_.emplace(loop, fd_, [this, answer = std::move(answer)] {
    eventfd_t rings = 0;
    eventfd_read(fd_, &rings);
    answer();
  });
}

Doorbell::~Doorbell() {
  watch_.reset();
  close(fd_);
}

void Doorbell::ring() const { eventfd_write(fd_, 1); }

}  // namespace leash::host
