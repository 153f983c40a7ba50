#include "bases/port.h"

#include <fcntl.h>
#include <linux/major.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <stdexcept>
#include <system_error>

namespace leash::bases {
namespace {

bool is_socket_with(int fd, int option, int wanted) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(fd, SOL_SOCKET, option, &value, &size) == 0 && value == wanted;
}

// /dev/ptmx, which every pty's master is, and /dev/tty have TTYAUX_MAJOR.
bool is_serial_port(int fd, dev_t device) {
  return isatty(fd) == 1 && major(device) != TTYAUX_MAJOR &&
         major(device) != UNIX98_PTY_SLAVE_MAJOR;
}

}  // namespace

Port::Port(int fd) {
  struct stat file {};
  const int flags = fcntl(fd, F_GETFL);
  if (fstat(fd, &file) != 0 || S_ISREG(file.st_mode) || S_ISBLK(file.st_mode) ||
      (flags & O_ACCMODE) == O_RDONLY) {
    throw std::invalid_argument("fd must be a device, a socket or a pipe that is open for writing");
  }
  if (fd == STDERR_FILENO) {
    throw std::invalid_argument(
        "fd is 2, so whatever is written to standard error would reach the motors; open /dev/null "
        "as standard error before the port");
  }
  is_pipe_ = S_ISFIFO(file.st_mode);
  is_socket_ = S_ISSOCK(file.st_mode);
  // Setting the flag here would change the program's own reads. A drained pipe has room.
  if (!is_pipe_ && !is_socket_ && (flags & O_NONBLOCK) == 0) {
    throw std::invalid_argument(
        "a write to this device could block the motor loop; open it with O_NONBLOCK, as pyserial "
        "does, or call os.set_blocking(fd, False)");
  }
  is_serial_ = is_serial_port(fd, file.st_rdev);
  shows_delivery_ = is_pipe_ || is_socket_with(fd, SO_DOMAIN, AF_UNIX) || is_serial_;
  is_tcp_ =
      is_socket_with(fd, SO_PROTOCOL, IPPROTO_TCP) && is_socket_with(fd, SO_TYPE, SOCK_STREAM);
  // Otherwise each command would wait for the last one's acknowledgement, which a peer may put off.
  const int on = 1;
  if (is_tcp_ && setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot set TCP_NODELAY");
  }
  fd_ = fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  if (fd_ < 0) throw std::system_error(errno, std::generic_category(), "cannot duplicate fd");
}

Port::~Port() { close(fd_); }

std::optional<SerialRate> Port::serial_rate() const {
  return is_serial_ ? std::optional(rate_of(fd_)) : std::nullopt;
}

bool Port::drained() const noexcept {
  int queued = 0;
  return shows_delivery_ && ioctl(fd_, is_pipe_ ? FIONREAD : TIOCOUTQ, &queued) == 0 && queued == 0;
}

bool Port::holds_back() const noexcept {
  int unsent = 0;
  return is_tcp_ && (ioctl(fd_, SIOCOUTQNSD, &unsent) != 0 || unsent != 0);
}

bool Port::write(std::string_view text) noexcept {
  if (!unsent_.empty()) put_unsent();
  if (!unsent_.empty() || text.size() > text_.size()) return false;
  unsent_ = {text_.data(), std::ranges::copy(text, text_.data()).out};
  put_unsent();
  const bool whole = unsent_.empty();
  if (unsent_.size() == text.size()) unsent_ = {};
  return whole;
}

void Port::put_unsent() noexcept {
  const ssize_t taken = is_socket_
                            ? send(fd_, unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL)
                            : ::write(fd_, unsent_.data(), unsent_.size());
  if (taken > 0) unsent_.remove_prefix(taken);
}

}  // namespace leash::bases
