// What the load's nodes measure, and the socket that lets them.
#pragma once

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <vector>

#include "base/time.h"
#include "io/net/socket.h"

namespace leash::bench {

// One for each thread.
struct Tally {
  std::vector<Duration> frame_times;
  std::vector<Duration> plan_times;  // A frame's time and its plan's, added.
  std::vector<Duration> answer_times;
  std::vector<Duration> echo_times;
  std::vector<Duration> link_times;  // From a robot's start until its first echo.
  std::uint64_t frames_sent = 0;
  std::uint64_t radio_bytes = 0;
  std::uint64_t ticks = 0;
  std::uint64_t fresh_ticks = 0;
};

// One frame's trip. The robot's thread and the server's both write it.
struct Trip {
  std::atomic<WallTime> left;  // The frame leaves the robot, and later the answer the server.
  std::atomic<Duration> outbound;
};

class Trips {
 public:
  explicit Trips(std::size_t robots) : trips_(robots) {}

  // A robot's boot id is its index plus one.
  Trip& of(BootId boot, FrameNumber frame) {
    auto& recent = trips_.at(static_cast<std::size_t>(boot) - 1);
    return recent[static_cast<std::size_t>(frame) % recent.size()];
  }

 private:
  std::vector<std::array<Trip, 128>> trips_;
};

// Packets that wait for their turn on a robot's line. The thread spins, so this needs no timer.
class Lines {
 public:
  explicit Lines(double mbit_s) : mbit_s_(mbit_s) {}

  // `free_at` is that line's.
  void send(Instant& free_at, std::size_t bytes, std::function<void()> transmit) {
    free_at = std::max(free_at, io::system_clock().now());
    waiting_.emplace(free_at, std::move(transmit));
    free_at += from_seconds(8e-6 * static_cast<double>(bytes) / mbit_s_);
  }
  void send_due() {
    const Instant now = io::system_clock().now();
    while (!waiting_.empty() && waiting_.begin()->first <= now) {
      waiting_.extract(waiting_.begin()).mapped()();
    }
  }
  [[nodiscard]] bool limit() const { return mbit_s_ > 0; }

 private:
  double mbit_s_;
  std::multimap<Instant, std::function<void()>> waiting_;
};

// Loopback delivers inside the sender's system call, and the kernel stamps each arrival. So the
// time from one node's send to another's arrival leaves out any wait for the load's own threads.
class MeteredSocket final : public io::Socket {
 public:
  MeteredSocket(io::Loop& loop, bool joins_bursts, const std::string& address = "127.0.0.1:0")
      : fd_(io::bind_udp(io::parse_address(address).value()).value()),
        real_(io::adopt_udp(loop, fd_)),
        joins_bursts_(joins_bursts) {
    last_arrival();  // Turns stamping on.
  }

  void set_receiver(Receiver receiver) override { real_->set_receiver(std::move(receiver)); }
  [[nodiscard]] io::Address local_address() const override { return real_->local_address(); }

  void send(const io::Address& to, std::string_view burst) override {
    const std::size_t step = joins_bursts_ && lines == nullptr ? burst.size() : io::kMaxPacketBytes;
    for (std::size_t at = 0; at < burst.size(); at += step) {
      const std::string_view part = burst.substr(at, step);
      if (lines == nullptr) {
        transmit(to, part, leaving);
        continue;
      }
      lines->send(line_free_at_, part.size(), [this, to, copy = std::string(part), trip = leaving] {
        transmit(to, copy, trip);
      });
    }
  }

  WallTime last_arrival() const {
    timeval time{};
    ioctl(fd_, SIOCGSTAMP, &time);
    return WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec));
  }

  Trip* leaving = nullptr;  // Gets the time of each send.
  Lines* lines = nullptr;

 private:
  void transmit(const io::Address& to, std::string_view bytes, Trip* trip) {
    if (trip != nullptr) trip->left = io::system_clock().wall();
    real_->send(to, bytes);
  }

  Instant line_free_at_;
  int fd_;
  std::unique_ptr<io::Socket> real_;
  bool joins_bursts_;
};

}  // namespace leash::bench
