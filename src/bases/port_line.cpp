#include "bases/port_line.h"

#include <linux/can.h>
#include <poll.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <tuple>
#include <utility>

#include "bases/serial.h"
#include "host/robot/threads/real_time.h"

namespace leash::bases {
namespace {

// For the order to stop, and for a port that has gone.
constexpr auto kWakeEvery = 50ms;
constexpr Duration kCheckEvery = 1s;

io::SocketAddress peer_of(const io::Descriptor& port) {
  io::SocketAddress peer{};
  socklen_t size = sizeof peer;
  getpeername(port.number(), &peer.any, &size);
  return peer;
}

// How far `clock`, which has just shown `now`, is ahead of the board's crystal, which no time
// service slews. Absent if the thread has been held up since.
std::optional<Duration> slew_of(const io::Clock& clock, Instant now) {
  timespec raw{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &raw);
  if (clock.now() - now > 50us) return std::nullopt;
  return now.time_since_epoch() - raw.tv_sec * 1s - Duration(raw.tv_nsec / 1000);
}

}  // namespace

PortLine::PortLine(const io::Clock& clock, KeeperSettings settings, io::Descriptor port)
    : clock_(clock),
      settings_(std::move(settings)),
      port_(std::move(port)),
      modes_(modes_of(port_.number())),
      peer_(peer_of(port_)),
      listener_([this](const std::stop_token& stop) { listen(stop); }) {
  host::run_urgently(listener_.native_handle());  // If that is refused, the motor loop says so.
}

void PortLine::write(std::span<const std::uint8_t> frame) {
  if (settings_.medium != KeeperSettings::Medium::kCan) {
    std::ignore = ::write(port_.number(), frame.data(), frame.size());
    return;
  }
  while (!frame.empty()) {
    const auto bytes = frame.first(std::min<std::size_t>(frame.size(), CAN_MAX_DLEN));
    can_frame piece{.can_id = settings_.can_id};
    piece.len = bytes.size();
    std::ranges::copy(bytes, piece.data);
    if (::write(port_.number(), &piece, sizeof piece) < 0) return;
    frame = frame.subspan(bytes.size());
  }
}

// CAN sends a damaged piece again by itself, and its queue holds only ten.
void PortLine::write_surely(std::span<const std::uint8_t> frame) {
  write(frame);
  if (settings_.medium != KeeperSettings::Medium::kCan) write(frame);
}

void PortLine::deliver(keeper::Link& link) {
  const auto note = [&](std::optional<Duration> slew) {
    if (slew) link.note_slew(*slew - std::exchange(slew_, slew).value_or(*slew));
  };
  pieces_.consume_all([&](const Piece& piece) {
    note(piece.slew);
    link.receive(piece.arrived, {piece.bytes.data(), piece.size});
  });
  note(slew_of(clock_, clock_.now()));
}

void PortLine::listen(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "leash-keeper");
  bool is_silent = false;
  Instant checked_at = clock_.now();
  while (!stop.stop_requested()) {
    if (clock_.now() - checked_at > kCheckEvery) {
      set_up_again(std::exchange(is_silent, true));
      checked_at = clock_.now();
    }
    pollfd port{port_.number(), POLLIN};
    if (poll(&port, 1, kWakeEvery / 1ms) != 1) continue;
    if (Piece piece{}; read(piece)) {
      piece.arrived = clock_.now();
      piece.slew = slew_of(clock_, piece.arrived);
      pieces_.push(piece);
      is_silent = false;
    } else if (settings_.medium != KeeperSettings::Medium::kUdp) {
      clock_.sleep_until(clock_.now() + kWakeEvery);
      reopen();
    }
  }
}

// False if the port has failed.
bool PortLine::read(Piece& piece) const {
  const bool is_can = settings_.medium == KeeperSettings::Medium::kCan;
  can_frame frame{};
  const ssize_t size = is_can ? ::read(port_.number(), &frame, sizeof frame)
                              : ::read(port_.number(), piece.bytes.data(), piece.bytes.size());
  if (size <= 0) return size < 0 && errno == EAGAIN;
  piece.size = is_can ? std::min<std::size_t>(frame.len, CAN_MAX_DLEN) : size;
  if (is_can) std::ranges::copy(frame.data, piece.bytes.begin());
  return true;
}

// Another program may have changed a serial port's modes. A socket keeps the address that this
// board had when it connected. Neither is opened anew, since that resets some controllers.
void PortLine::set_up_again(bool is_silent) {
  if (modes_of(port_.number()) != modes_ && make_raw(port_.number(), settings_.baud)) {
    modes_ = modes_of(port_.number());
  }
  if (!is_silent || settings_.medium != KeeperSettings::Medium::kUdp) return;
  for (const io::SocketAddress& to : {io::SocketAddress{}, peer_}) {
    std::ignore = connect(port_.number(), &to.any, sizeof to);
  }
}

// A controller on USB takes its device away as it resets, and gets the same name back only if the
// old one has been closed. The descriptor's number stays taken, for the tick thread writes to it.
void PortLine::reopen() {
  const auto replace = [this](const io::Descriptor& with) {
    dup3(with.number(), port_.number(), O_CLOEXEC);
  };
  replace(io::Descriptor("/dev/null", O_RDWR));
  if (const Result<io::Descriptor> port = open_port(settings_)) replace(*port);
  kept_from_children_ = io::keep_from_children(port_.number());
  modes_ = modes_of(port_.number());
  flock(port_.number(), LOCK_EX | LOCK_NB);  // That descriptor let go of it as it closed.
}

}  // namespace leash::bases
