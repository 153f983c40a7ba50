// Runs a robot on three real threads: the caller's loop, the 50 Hz tick, and the log.
#pragma once

#include <optional>
#include <string_view>

#include "host/outlet.h"
#include "host/robot/control.h"
#include "host/robot/motors/tick_thread.h"
#include "io/disk/disk.h"
#include "io/loop.h"

namespace leash::host {

// It works while its loop runs, and belongs to that loop's thread. The network hands it link
// events and datagrams; it keeps its own timer. Once it has shut down, it stops the loop. If it is
// destroyed before that, commands just cease, and the base's watchdog has to brake.
class RobotHost final : public wire::Node, private Board {
 public:
  // All four references must outlive it, and the loop must not run again once it is gone.
  RobotHost(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
            RobotOptions options, io::Warn warn);

  // Points to the Control for one expression, and then does what has to follow each call.
  struct Visit {
    ~Visit() { host.leave(); }
    Control& operator*() const { return host.control_; }
    Control* operator->() const { return &host.control_; }

    RobotHost& host;
  };
  Visit control() { return {*this}; }

  // Any thread may make these three calls. After a false from the first, the log's thread is stuck
  // in the disk, and the destructor would wait for it.
  bool await_log(Duration patience) { return log_thread_.drain_while_moving(patience); }
  [[nodiscard]] BootId boot() const { return control_.boot(); }
  [[nodiscard]] Tasks& tasks() { return control_.tasks(); }

  // Only once they have begun.
  [[nodiscard]] const TickThread& ticks() const { return *ticks_; }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    control()->on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { control()->on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    control()->on_datagram(now, link, datagram);
  }
  void on_timer(Instant /*now*/) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

 private:
  void leave();
  void look_at_disk();

  [[nodiscard]] Instant now() const override { return loop_.clock().now(); }
  [[nodiscard]] WallTime wall_clock() const override { return loop_.clock().wall(); }
  guard::TickGrid start_ticks(const guard::Limits& limits, std::optional<Instant> a_capture,
                              const MotorLoop::Cuts& cuts) override;
  bool order(const guard::Order& order) override { return ticks_->order(order); }
  bool take_report(guard::Report& report) override { return ticks_->take_report(report); }
  void append(log::Batch batch) override;

  io::Loop& loop_;
  MotorBase& base_;
  io::Timer timer_;
  io::Timer disk_timer_{loop_, [this] { look_at_disk(); }};
  Doorbell doorbell_;
  std::optional<LogLoop> log_;  // Only its thread touches it.
  Outlet log_thread_{{}, "leash-log"};
  Control control_;
  std::optional<TickThread> ticks_;  // Last, since it reads the tasks of the Control.
};

}  // namespace leash::host
