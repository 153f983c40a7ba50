#include "lab/run/crowd.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <deque>
#include <latch>
#include <thread>

#include "base/try.h"
#include "host/entropy.h"
#include "host/robot/threads/real_time.h"
#include "io/net/secure_network.h"
#include "lab/run/hardware/rig.h"
#include "lab/world/spilling_disk.h"

namespace leash::lab {
namespace {

// They keep a third of a core busy, and need three descriptors each.
constexpr std::size_t kMostInACrowd = 125;
// Ticks that fall due within one beat share a wake-up.
constexpr Duration kBeat = 1ms;

bool needs_a_process(const Scenario& scenario, NodeIndex robot) {
  return scenario.robot_group(robot).base.kind == BaseSpec::Kind::kKeeper ||
         scenario.nodes[robot].start_at > 0s ||
         std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
           return fault.target.contains(robot) &&
                  (ends_process(fault.kind) || fault.kind == FaultKind::kPause ||
                   fault.kind == FaultKind::kDiskStall || fault.kind == FaultKind::kDiskFull);
         });
}

// One robot. The tick thread calls only tick().
class Member final : private host::Board {
 public:
  Member(const Site& site, NodeIndex robot, int udp, io::Loop& loop)
      : station_(site, robot, udp, &loop), disk_(site.log_folder(robot), kSpillBytes) {
    network_.drive(control_);
    rig_.attach(control_, [this] { network_.reschedule(); });
  }

  // Gives the time, on the run's clock, at which it must be called again if no beat comes first.
  Duration tick(Duration time) {
    if (!ticking_ || motors_->report().ended) return Duration::max();
    const SkewedClock& skew = station_.scenario.nodes[station_.node].clock;
    const Instant now = skew.read(time);
    if (now >= motors_->wake_at() || (orders_.read_available() > 0 && motors_->listens(now))) {
      if (reports_.write_available() == 0) return Duration::max();
      orders_.consume_all([&](const guard::Order& order) { motors_->take(order); });
      if (motors_->decide(station_.clock) && motors_->send(station_.clock)) {
        reports_.push(motors_->report());
        if (motors_->report().notable || reports_.write_available() == kReports / 2)
          doorbell_.ring();
      }
    }
    // A step that waited for a beat would make the next one later still.
    return motors_->wake_at() > motors_->next_tick_at() ? skew.reaches(motors_->wake_at())
                                                        : Duration::max();
  }

  void shut_down() {
    control_.shut_down();
    network_.reschedule();
  }
  [[nodiscard]] bool done() const { return control_.done(); }
  Result<> close() { return disk_.close(); }

 private:
  static constexpr std::size_t kReports = 512;  // Ten seconds of ticks.
  static constexpr std::size_t kOrders = 32;
  static constexpr std::size_t kSpillBytes = 1;  // What was synced must outlast a crash.

  [[nodiscard]] Instant now() const override { return station_.clock.now(); }
  [[nodiscard]] WallTime wall_clock() const override { return station_.clock.wall(); }
  guard::TickGrid start_ticks(const guard::Limits& limits, std::optional<Instant> a_capture,
                              const host::MotorLoop::Cuts& cuts) override {
    const guard::TickGrid grid = motors_.emplace(now(), limits, a_capture, rig_, &cuts).grid();
    ticking_ = true;
    return grid;
  }
  bool order(const guard::Order& order) override { return orders_.push(order); }
  bool take_report(guard::Report& report) override { return reports_.pop(report); }
  void append(log::Batch batch) override {
    log_.append(std::move(batch), [&](const host::LogLoop::Outcome& done) { synced_ = done; });
    sync_timer_.set(now() + station_.scenario.robot_group(station_.node).sync_delay);
  }

  void end_sync() {
    control_.on_log_done(host::LogLoop::Outcome(synced_));
    network_.reschedule();
  }
  void answer_doorbell() {
    control_.on_doorbell();
    network_.reschedule();
  }

  Station station_;
  std::atomic<bool> ticking_ = false;  // From then on, `motors_` is the tick thread's.
  std::optional<host::MotorLoop> motors_;
  boost::lockfree::spsc_queue<guard::Order> orders_{kOrders};
  boost::lockfree::spsc_queue<guard::Report> reports_{kReports};
  host::Doorbell doorbell_{station_.loop, [this] { answer_doorbell(); }};
  SpillingDisk disk_;
  host::LogLoop log_{disk_};
  host::LogLoop::Outcome synced_;
  io::Timer sync_timer_{station_.loop, [this] { end_sync(); }};
  Rig rig_{station_};
  io::SecureNetwork network_{station_.loop, station_.socket, station_.key(), station_.warner()};
  host::Control control_{*this,
                         network_,
                         robot_options(station_.scenario, station_.node, station_.first_relays()),
                         BootId{host::entropy()},
                         host::entropy(),
                         station_.warner()};
};

void tick_all(const std::stop_token& stop, std::deque<Member>& members, RunClock clock) {
  while (!stop.stop_requested()) {
    const Duration time = clock.now();
    Duration next = (time / kBeat + 1) * kBeat;
    for (Member& member : members) next = std::min(next, member.tick(time));
    clock.sleep_until(next);
  }
}

}  // namespace

std::vector<Crowd> form_crowds(const Scenario& scenario, std::span<const NodeIndex> robots,
                               std::size_t lone) {
  if (lone >= robots.size()) return {};
  std::vector<NodeIndex> sharing;
  for (std::size_t i = 0; i < robots.size(); ++i) {
    const bool is_lone = i * lone % robots.size() < lone;
    if (!is_lone && !needs_a_process(scenario, robots[i])) sharing.push_back(robots[i]);
  }
  // A group's cameras may fire together, so its robots are dealt out.
  std::vector<Crowd> crowds((sharing.size() + kMostInACrowd - 1) / kMostInACrowd);
  for (std::size_t i = 0; i < sharing.size(); ++i) crowds[i % crowds.size()].push_back(sharing[i]);
  return crowds;
}

Result<> run_crowd(const Site& site, const Crowd& crowd) {
  io::Loop loop;
  std::deque<Member> members;
  for (const NodeIndex robot : crowd)
    members.emplace_back(site, robot, TRY(site.socket_for(robot)), loop);

  std::latch has_priority(1);
  const std::jthread ticks([&](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "leash-tick");
    std::ignore = host::run_urgently(pthread_self());  // The bare timer tells of a refusal.
    has_priority.count_down();
    tick_all(stop, members, site.clock);
  });
  has_priority.wait();

  io::Timer ending(loop, [&] {
    if (std::ranges::all_of(members, &Member::done)) return loop.stop();
    ending.set(loop.clock().now() + kTickPeriod);
  });
  run_until_stopped(loop, [&] {
    for (Member& member : members) member.shut_down();
    ending.set(loop.clock().now());
  });
  for (Member& member : members) TRY(member.close());
  return {};
}

}  // namespace leash::lab
