// Runs a robot on three real threads: the caller's loop, the 50 Hz tick, and the log.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "host/robot/control.h"
#include "host/robot/log_thread.h"
#include "host/robot/tick_thread.h"
#include "io/disk/disk.h"
#include "io/loop.h"

namespace leash::host {

// It works while its loop runs, and belongs to that loop's thread. The network hands it link
// events and datagrams; it keeps its own timer. Once it has shut down, it stops the loop. If it is
// destroyed before that, commands just cease, and the base's watchdog has to brake.
class RobotHost final : public wire::Node, private Board {
 public:
  using Warn = Control::Warn;

  // All four references must outlive it, and the loop must not run again once it is gone.
  RobotHost(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
            RobotOptions options, Warn warn);

  // As in Control.
  [[nodiscard]] BootId boot() const { return control_.boot(); }
  FrameNumber add_frame(Instant captured, std::string_view jpeg, std::span<const float> state) {
    return enter()->add_frame(captured, jpeg, state);
  }
  void add_view(std::string_view camera, Instant captured, std::string_view jpeg) {
    enter()->add_view(camera, captured, jpeg);
  }
  [[nodiscard]] Tasks& tasks() { return control_.tasks(); }
  void follow_tasks() { enter()->follow_tasks(); }
  void set_task(Task task) { enter()->set_task(std::move(task)); }
  void queue_task(Task task) { enter()->queue_task(std::move(task)); }
  void finish_task(TaskId id) { enter()->finish_task(id); }
  void set_priority(TaskId id, double priority) { enter()->set_priority(id, priority); }
  void set_pin(robot::Pin pin) { enter()->set_pin(std::move(pin)); }
  void shut_down() { enter()->shut_down(); }

  // Why the motor loop may have to wait for a page. Only once ticks have begun.
  [[nodiscard]] const Result<>& memory_lock() const { return ticks_->memory_lock(); }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    enter()->on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { enter()->on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    enter()->on_datagram(now, link, datagram);
  }
  void on_timer(Instant /*now*/) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

 private:
  // Points to the Control for one call, and then does what has to follow each.
  struct Visit {
    ~Visit() { host.leave(); }
    Control* operator->() const { return &host.control_; }

    RobotHost& host;
  };

  Visit enter() { return {*this}; }
  void leave();

  [[nodiscard]] Instant now() const override { return loop_.clock().now(); }
  [[nodiscard]] WallTime wall_clock() const override { return loop_.clock().wall(); }
  guard::TickGrid start_ticks(const guard::Limits& limits, std::optional<Instant> a_capture,
                              const MotorLoop::Cuts& cuts) override;
  [[nodiscard]] bool real_time() const override { return ticks_->urgent(); }
  bool order(const guard::Order& order) override { return ticks_->order(order); }
  bool take_report(guard::Report& report) override { return ticks_->take_report(report); }
  void append(log::Batch batch) override { log_.append(std::move(batch)); }

  io::Loop& loop_;
  MotorBase& base_;
  io::Timer timer_;
  Doorbell doorbell_;
  LogThread log_;
  std::optional<TickThread> ticks_;
  Control control_;
};

}  // namespace leash::host
