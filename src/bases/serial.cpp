#include "bases/serial.h"

#include <asm/termbits.h>
#include <linux/serial.h>
#include <sys/ioctl.h>

namespace leash::bases {

SerialRate rate_of(int fd) {
  termios2 modes{};
  if (ioctl(fd, TCGETS2, &modes) != 0) return {};
  const auto has = [&](tcflag_t flag) { return (modes.c_cflag & flag) != 0 ? 1 : 0; };
  return {modes.c_ospeed, 10 + has(PARENB) + has(CSTOPB)};
}

std::string modes_of(int fd) {
  std::string modes(sizeof(termios2), '\0');
  return ioctl(fd, TCGETS2, modes.data()) == 0 ? modes : "";
}

bool make_raw(int fd, std::int64_t baud) {
  termios2 modes{.c_cflag = CS8 | CREAD | CLOCAL | BOTHER};
  modes.c_ispeed = modes.c_ospeed = static_cast<speed_t>(baud);
  modes.c_cc[VMIN] = 1;
  if (ioctl(fd, TCSETSF2, &modes) != 0) return false;
  // An FTDI adapter otherwise holds bytes for 16 ms. Other drivers need no such setting.
  if (serial_struct driver{}; ioctl(fd, TIOCGSERIAL, &driver) == 0) {
    driver.flags |= ASYNC_LOW_LATENCY;
    ioctl(fd, TIOCSSERIAL, &driver);
  }
  return true;
}

}  // namespace leash::bases
