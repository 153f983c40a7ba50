// The process that runs one part of a scenario's radios and lines in real time.
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>

#include "base/try.h"
#include "lab/media/odometer.h"
#include "lab/run/cast.h"
#include "lab/run/process/processors.h"

namespace leash::lab {
namespace {

// Then what is due gets a turn.
constexpr int kMostReadAtOnce = 64;

class Carrier {
 public:
  Carrier(const Site& site, std::size_t index, io::Loop& loop)
      : site_(site),
        carriers_(site.carriers),
        index_(index),
        socket_(carriers_.sockets.at(index).number()),
        media_(
            site.scenario,
            [&](std::size_t medium) {
              return carriers_.of_medium[medium].value_or(index) == index;
            },
            [this](Burst burst) { pass_on(std::move(burst)); }),
        delivery_(io::adopt_udp(loop, carriers_.delivery.number())),
        timer_(loop, [this] { advance(); }),
        odometer_timer_(loop, [this] { read_odometers(); }),
        driver_timer_(loop, [this] { ask_drivers(); }),
        watch_(loop, socket_, [this] { read(); }) {
    ask_drivers();
    if (index != carriers_.sockets.begin()->first) return;
    for (const NodeIndex robot : site.robots()) odometers_.emplace_back(site.scenario, robot);
    read_odometers();
  }

  void write_use(records::Writer& records) {
    media_.write_use(records);
    std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
    socklen_t size = sizeof counts;
    ::getsockopt(socket_, SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
    punctuality_.missed = counts[SK_MEMINFO_DROPS];
    punctuality_.restarted = carriers_.restarted;
    records.write(punctuality_);
  }

 private:
  void read() {
    for (int turn = 0; turn < kMostReadAtOnce; ++turn) {
      const ssize_t size = ::recv(socket_, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
      if (size < 0) break;
      open({buffer_.data(), static_cast<std::size_t>(size)});
    }
    advance();
  }

  void open(std::string_view datagram) {
    Envelope envelope;
    if (datagram.size() < sizeof envelope) return;
    std::memcpy(&envelope, datagram.data(), sizeof envelope);
    if (envelope.run != carriers_.run) return;
    if (const auto* drive = std::get_if<Drive>(&envelope.contents)) {
      if (is_sound(*drive)) drives_.push_back(*drive);
    } else if (const auto* joined = std::get_if<Joined>(&envelope.contents)) {
      if (joined->robot < site_.scenario.robot_count()) pass_on(*joined);
    } else if (const auto* burst = std::get_if<Waybill>(&envelope.contents)) {
      if (is_sound(*burst)) pass_on({*burst, std::string(datagram.substr(sizeof envelope))});
    }
  }

  [[nodiscard]] bool is_sound(Drive drive) const {
    return drive.robot < site_.scenario.robot_count() &&
           std::ranges::count(site_.scenario.robot_group(drive.robot).radios, drive.radio) > 0 &&
           carriers_.of_medium[drive.radio] == index_;
  }

  [[nodiscard]] bool is_sound(const Waybill& burst) const {
    const Scenario& scenario = site_.scenario;
    const auto [lower, higher] = std::minmax(burst.from, burst.to);
    if (higher >= scenario.nodes.size() || higher < scenario.robot_count()) return false;
    const std::size_t radios =
        lower < scenario.robot_count() ? scenario.robot_group(lower).radios.size() : 0;
    return burst.interface < std::max<std::size_t>(radios, 1) &&
           burst.stride == io::kMaxPacketBytes && burst.leg == next_leg(scenario, burst);
  }

  void pass_on(Burst burst) {
    const bool arrived = burst.leg == Leg::kArrived;
    const std::size_t next = carriers_.next_for(site_.scenario, burst);
    if (arrived && carriers_.sockets.contains(next)) {
      const Duration at = burst.at;
      arrivals_.emplace(at, std::move(burst));
    } else if (next == index_) {
      // Its delivery will seem punctual, however long it waited to be read.
      const bool measured = site_.scenario.measures(burst.at);
      if (media_.take(std::move(burst)) > records::Punctuality::kLate && measured) count(true);
    } else {
      carriers_.send(next, burst, burst.bytes);
    }
  }

  void pass_on(Joined joined) {
    if (!carriers_.sockets.contains(carriers_.of_node[joined.robot])) return carriers_.send(joined);
    site_.state(joined.robot).mbit_s = joined.mbit_s;
    site_.state(joined.robot).cell = joined.cell;
  }

  void ask_drivers() {
    for (const Joined& joined : media_.joined()) pass_on(joined);
    driver_timer_.set(site_.clock.origin + site_.clock.now() + Joined::kAskedEvery);
  }

  void advance() {
    const Duration now = site_.clock.now();
    media_.advance(now);
    for (const Drive drive : std::exchange(drives_, {})) media_.take(now, drive);
    while (!arrivals_.empty() && arrivals_.begin()->first <= now) {
      deliver(arrivals_.extract(arrivals_.begin()).mapped());
    }
    const Duration next = std::min(media_.next_event(),
                                   arrivals_.empty() ? Duration::max() : arrivals_.begin()->first);
    timer_.set(next == Duration::max() ? kNever : site_.clock.origin + next);
  }

  void deliver(const Burst& burst) {
    delivery_->send({.ip = site_.dial_from.ip,
                     .port = site_.state(burst.to).port,
                     .via = carriers_.stand_in_for({burst.from, burst.interface}).ip},
                    burst.bytes);
    if (!site_.scenario.measures(burst.at)) return;
    count(site_.clock.now() - burst.at > records::Punctuality::kLate);
  }

  void count(bool late) {
    ++punctuality_.deliveries;
    if (late) ++punctuality_.late;
  }

  void read_odometers() {
    for (auto odometer = odometers_.begin(); const NodeIndex robot : site_.robots()) {
      odometer++->read(site_.bay(robot).states.last()->body,
                       [&](Drive drive) { carriers_.send(drive); });
    }
    odometer_timer_.set(site_.clock.origin + site_.clock.now() + kTickPeriod);
  }

  const Site& site_;
  const Carriers& carriers_;
  std::size_t index_;
  int socket_;
  Media media_;
  std::unique_ptr<io::Socket> delivery_;
  std::multimap<Duration, Burst> arrivals_;
  std::vector<Drive> drives_;
  std::vector<Odometer> odometers_;  // Of this machine's robots, in its first carrier.
  records::Punctuality punctuality_;
  std::vector<char> buffer_ = std::vector<char>(std::size_t{1} << 16);
  io::Timer timer_;
  io::Timer odometer_timer_;
  io::Timer driver_timer_;
  io::Watch watch_;
};

}  // namespace

Result<> run_carrier(const Site& site, std::size_t index) {
  const RealTimePriority priority;
  auto records = TRY(records::Writer::open(site.dir, "carrier", records::Buffering::kByRobot));
  io::Loop loop;
  Carrier carrier(site, index, loop);
  run_until_stopped(loop, [&] { loop.stop(); });
  carrier.write_use(records);
  return records.flush();
}

}  // namespace leash::lab
