// A serial port, socket or pipe, to which the 50 Hz thread writes without ever waiting.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string_view>

#include "bases/serial.h"

namespace leash::bases {

class Port {
 public:
  static constexpr std::size_t kMaxBytes = 256;

  // Keeps a duplicate of `fd`. Throws std::invalid_argument for one that it cannot write to so.
  explicit Port(int fd);
  Port(const Port&) = delete;
  Port& operator=(const Port&) = delete;
  ~Port();

  // Whether the kernel counts what the other end has yet to take. A pty, UDP and TCP pass bytes on
  // at once, to a queue that cannot be seen from here.
  [[nodiscard]] bool shows_delivery() const { return shows_delivery_; }
  // A serial port sends its bytes whether or not anything is there to take them.
  [[nodiscard]] bool shows_reader() const { return shows_delivery_ && !is_serial_; }
  // TCP has yet to send some of what it took, as after a lost packet.
  [[nodiscard]] bool holds_back() const noexcept;
  // Absent for anything but a serial port.
  [[nodiscard]] std::optional<SerialRate> serial_rate() const;
  // True only if that count is known to be zero.
  [[nodiscard]] bool drained() const noexcept;
  // False unless all of it was taken. The rest of a torn one goes first, next time.
  bool write(std::string_view text) noexcept;

 private:
  void put_unsent() noexcept;

  int fd_ = -1;
  bool is_pipe_ = false;
  bool is_socket_ = false;
  bool is_tcp_ = false;
  bool is_serial_ = false;
  bool shows_delivery_ = false;
  std::array<char, kMaxBytes> text_{};
  std::string_view unsent_;  // Of `text_`.
};

}  // namespace leash::bases
