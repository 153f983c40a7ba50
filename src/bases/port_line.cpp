#include "bases/port_line.h"

#include <linux/can.h>
#include <poll.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <tuple>
#include <utility>

#include "host/robot/threads/real_time.h"

namespace leash::bases {
namespace {

// For the order to stop, and for a port that has gone.
constexpr auto kWakeEvery = 50ms;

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
  while (!stop.stop_requested()) {
    pollfd port{port_.number(), POLLIN};
    if (poll(&port, 1, kWakeEvery / 1ms) != 1) continue;
    if (Piece piece{}; read(piece)) {
      piece.arrived = clock_.now();
      piece.slew = slew_of(clock_, piece.arrived);
      pieces_.push(piece);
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

// A controller on USB takes its device away as it resets, and gets the same name back only if the
// old one has been closed. The descriptor's number stays taken, for the tick thread writes to it.
void PortLine::reopen() const {
  const auto replace = [this](const io::Descriptor& with) {
    dup3(with.number(), port_.number(), O_CLOEXEC);
  };
  replace(io::Descriptor("/dev/null", O_RDWR));
  if (const Result<io::Descriptor> port = open_port(settings_)) replace(*port);
  flock(port_.number(), LOCK_EX | LOCK_NB);  // That descriptor let go of it as it closed.
}

}  // namespace leash::bases
