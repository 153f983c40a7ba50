// The line to a keeper over a serial port, UDP or CAN.
#pragma once

#include <array>
#include <boost/lockfree/spsc_queue.hpp>

#include "bases/keeper_base.h"
#include "bases/keeper_settings.h"
#include "host/unforked.h"
#include "io/net/socket_address.h"

namespace leash::bases {

// A thread of its own reads the port, since a deadline is only as good as the time at which the
// last report was seen to arrive.
class PortLine final : public KeeperLine {
 public:
  // `port` is as open_port() gives it.
  PortLine(const io::Clock& clock, KeeperSettings settings, io::Descriptor port);

  void write(std::span<const std::uint8_t> frame) override;
  void write_surely(std::span<const std::uint8_t> frame) override;
  void deliver(keeper::Link& link) override;

 private:
  struct Piece {
    Instant arrived;
    std::optional<Duration> slew;
    std::array<std::uint8_t, 2 * LEASH_KEEPER_MAX_FRAME> bytes;
    std::size_t size;
  };

  void listen(const std::stop_token& stop);
  bool read(Piece& piece) const;
  void reopen();
  void set_up_again(bool is_silent);

  const io::Clock& clock_;
  const KeeperSettings settings_;
  const io::Descriptor port_;
  std::shared_ptr<const void> kept_from_children_;  // Once it has been opened again.
  std::string modes_;                               // Of a serial port, as they were set.
  io::SocketAddress peer_;                          // Over UDP.
  std::optional<Duration> slew_;                    // As the Link was last told of it.
  boost::lockfree::spsc_queue<Piece, boost::lockfree::capacity<512>> pieces_;
  host::UnforkedThread listener_;
};

}  // namespace leash::bases
