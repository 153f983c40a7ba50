// A serial port's settings, at any baud rate.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "units/units.h"

namespace leash::bases {

struct SerialRate {
  std::int64_t baud = 0;
  std::int64_t bits_a_byte = 10;  // With its start, parity and stop bits.

  // The least baud rate at which that many bytes take no longer than `time`.
  [[nodiscard]] constexpr std::int64_t needed_for(std::size_t bytes, Duration time) const {
    return (static_cast<std::int64_t>(bytes) * bits_a_byte * 1s + time - 1us) / time;
  }
};

// Its baud rate is 0 unless `fd` is a terminal.
SerialRate rate_of(int fd);

// Eight raw bits, with no parity and no flow control. False leaves the cause in errno.
bool make_raw(int fd, std::int64_t baud);
// As bytes to compare. Empty unless `fd` is a terminal.
std::string modes_of(int fd);

}  // namespace leash::bases
