#include "host/robot/fleet_link.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "base/quotes.h"
#include "host/robot/deployed_robot.h"
#include "host/signals_blocked.h"
#include "io/thread.h"
#include "log/hindrance.h"
#include "vda5050/broker.h"

namespace leash::host {
namespace {

orders::Key fleet_pause() { return {orders::Source::kFleetPause, orders::Effect::kHold}; }

bool is_fleet_pause(const orders::Restraint& one) {
  return one.key.source == orders::Source::kFleetPause;
}

bool has_fleet_pause(Restraints& restraints) {
  bool found = false;
  restraints.change(
      [&](const orders::Set& set) { found = std::ranges::any_of(set.all(), is_fleet_pause); });
  return found;
}

// Whoever its owner is, since a saved pause may have one.
void end_fleet_pause(orders::Set& set) {
  for (const orders::Restraint& one : std::vector(set.all())) {
    if (is_fleet_pause(one)) set.withdraw(one.key);
  }
}

// A base that gets no commands is no longer known to be at rest.
constexpr Duration kRestLasts = 1s;
// A charge that is reckoned from the voltage can be this far over 100.
constexpr double kChargeErrsByPercent = 10;
constexpr const char* kReplaysFile = "vda5050_messages.json";

vda5050::Replays load_replays(Restraints& restraints, const Voice& voice) {
  vda5050::Replays replays;
  if (const Result<> loaded = replays.load(restraints.open_note(kReplaysFile)); !loaded) {
    voice.warn(fmt::format(
        "{} cannot be read, so the first order and instant action must be dated within 5 s of the "
        "robot's clock: {}",
        kReplaysFile, loaded.error().message));
  }
  return replays;
}

}  // namespace

class FleetLink::Running final : vda5050::Robot {
 public:
  Running(vda5050::Settings settings, DeployedRobot& robot, Voice voice)
      : settings_(std::move(settings)),
        robot_(robot),
        voice_(std::move(voice)),
        vehicle_(settings_, *this, has_fleet_pause(robot.restraints()),
                 load_replays(robot.restraints(), voice_)),
        broker_(settings_, {std::bind_front(&Running::connection, this),
                            std::bind_front(&Running::on_subscribed, this),
                            std::bind_front(&Running::on_message, this),
                            std::bind_front(&Running::on_lost, this)}),
        thread_(std::bind_front(&Running::run, this)) {}

  void close() {
    thread_ = {};
    broker_.close();
  }

  void sense(const std::function<void(vda5050::Facts&)>& change) {
    const std::lock_guard lock(sensed_mutex_);
    change(sensed_);
    has_news_ = true;
    news_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    io::begin_thread("leash-vda5050");
    while (!stop.stop_requested()) {
      step();
      std::unique_lock lock(sensed_mutex_);
      news_.wait_for(lock, stop, vda5050::kLeastStateGap, [this] { return has_news_; });
      has_news_ = false;
    }
    step(true);
  }

  void step(bool is_last = false) {
    const std::lock_guard lock(mutex_);
    const vda5050::Facts now = facts();
    const auto due = vehicle_.step(now);
    if (is_last) vehicle_.save_replays();
    if (due.factsheet) broker_.publish(reports_.factsheet(clock_.wall()));
    if (due.state || is_last) broker_.publish(reports_.state(clock_.wall(), vehicle_, now));
  }

  vda5050::Facts facts() {
    std::unique_lock lock(sensed_mutex_);
    vda5050::Facts facts = sensed_;
    lock.unlock();
    facts.now = clock_.now();
    facts.wall = clock_.wall();
    facts.rested_at = robot_.base().rested_at();
    if (facts.rested_at < facts.now - kRestLasts) facts.rested_at.reset();
    facts.driven_at = robot_.base().driven_at();
    facts.unseen_m = robot_.unseen_m();
    facts.halts = halts();
    return facts;
  }

  std::vector<vda5050::Problem> halts() {
    std::vector<std::string> others;
    bool has_zero_limit = false;
    bool has_hold = false;
    robot_.restraints().change([&](const orders::Set& set) {
      for (const orders::Restraint& one : set.all()) {
        const bool is_own = is_fleet_pause(one) || one.key.source == orders::Source::kNoPosition;
        if (one.terms.um_s != 0 || is_own) continue;
        others.push_back(one.describe());
        has_zero_limit |= one.key.effect == orders::Effect::kLimit;
        has_hold |= one.key.effect == orders::Effect::kHold;
      }
    });
    using log::Hindrance;
    const Hindrance::Reason own = robot_.hindrance();
    const Hindrance::Reason first = own == Hindrance::NONE ? robot_.relay_cause() : own;
    std::vector<vda5050::Problem> all;
    for (const Hindrance::Reason reason : log::led_by(first, robot_.hindrances())) {
      if (reason == Hindrance::HELD || (reason == Hindrance::ZERO_SPEED_LIMIT && !has_zero_limit))
        continue;
      all.push_back({log::code_of(reason),
                     std::string(log::describe(reason)),
                     {},
                     log::is_base_fault(reason)});
    }
    if (has_hold || (all.empty() && !others.empty()))
      all.push_back({log::code_of(Hindrance::HELD), fmt::to_string(fmt::join(others, "; "))});
    return all;
  }

  vda5050::Report connection(vda5050::Connection state) {
    const std::lock_guard lock(mutex_);
    return reports_.connection(clock_.wall(), state);
  }

  void on_subscribed(bool has_mqtt_5) {
    voice_.inform(fmt::format(
        "takes VDA 5050 orders from {}{}", settings_.broker.url,
        has_mqtt_5 ? ""
                   : ", which has no MQTT 5, so no broker that is bridged to it may retain any"));
    trouble_.clear();
    const std::lock_guard lock(mutex_);
    vehicle_.on_connected();
  }

  void on_message(std::string_view topic, std::string_view text, vda5050::Delivery delivery) {
    {
      const std::lock_guard lock(mutex_);
      vehicle_.on_message(facts(), topic, text, delivery);
    }
    step();  // Here too, so that no flood of messages keeps the route from being followed.
  }

  void on_lost(const std::string& why) {
    if (std::exchange(trouble_, why) == why) return;
    voice_.warn(fmt::format("no connection to {}, so the robot drives only what is released: {}",
                            settings_.broker.url, why));
  }

  void begin_order() override { robot_.begin_order(); }
  void reopen_order() override { robot_.reopen_order(); }
  TaskId follow(std::string name, std::string instruction) override {
    return robot_.follow_task({.instruction = std::move(instruction), .name = std::move(name)});
  }
  void finish_step(std::string reason) override { robot_.finish_step(std::move(reason)); }
  void end_order(const std::string& reason) override { robot_.end_order(reason); }
  std::optional<std::string> why_order_is_over() override {
    return robot_.tasks().fleet_orders().over;
  }
  TaskStatus status(TaskId task) override { return robot_.tasks().status(task); }
  bool awaits_log(TaskId task) override { return robot_.tasks().awaits_log(task); }
  bool has_tasks() override { return robot_.tasks().head().task != nullptr; }
  void warn(const std::string& sentence) override { warnings_.say(clock_.now(), sentence); }

  void set_pause(bool paused) override {
    robot_.restraints().change(
        [&](orders::Set& set) { paused ? set.keep(fleet_pause(), true) : end_fleet_pause(set); });
    receipt_ = robot_.restraints().ask_for_receipt();
  }
  void save_replays(std::string text, bool awaited) override {
    robot_.restraints().set_note(kReplaysFile, std::move(text));
    if (awaited) receipt_ = robot_.restraints().ask_for_receipt();
  }
  bool has_saved() override { return robot_.restraints().has_saved(receipt_); }

  // The standard measures a speed at the vehicle's fastest point. Its axle may be at either end.
  void set_limit(const vda5050::Edge& edge) override {
    const orders::Terms terms{.um_s = Restraints::to_limit_um_s(edge.max_m_s.value_or(0)),
                              .about = "for edge " + in_quotes(edge.id),
                              .reach_um = static_cast<std::int32_t>(
                                  1e6 * std::hypot(settings_.length_m, settings_.width_m / 2))};
    robot_.restraints().change([&](orders::Set& set) {
      set.keep({orders::Source::kFleetEdge, orders::Effect::kLimit}, edge.max_m_s > 0, terms);
      set.keep({orders::Source::kNoPosition, orders::Effect::kLimit}, edge.max_m_s == 0);
    });
  }

  const vda5050::Settings settings_;
  DeployedRobot& robot_;
  const Voice voice_;
  const io::Clock& clock_ = io::system_clock();
  std::mutex sensed_mutex_;  // Guards the next two, and is never held for long.
  vda5050::Facts sensed_;
  bool has_news_ = false;
  std::condition_variable_any news_;
  std::mutex mutex_;  // Guards the next four.
  Restraints::Receipt receipt_ = 0;
  io::Warnings warnings_{voice_.warn};
  vda5050::Vehicle vehicle_;
  vda5050::Reports reports_{settings_};
  std::string trouble_;  // The broker's thread's.
  vda5050::Broker broker_;
  std::jthread thread_;
};

FleetLink::FleetLink(const std::optional<vda5050::Settings>& settings, DeployedRobot& robot,
                     const Voice& voice) {
  if (settings) {
    const SignalsBlocked blocked;
    running_ = std::make_unique<Running>(*settings, robot, voice);
  } else if (has_fleet_pause(robot.restraints())) {
    robot.restraints().change(end_fleet_pause);
    voice.warn("the fleet manager's pause has ended, since the config has no [vda5050]");
  }
}

FleetLink::~FleetLink() = default;

void FleetLink::close() {
  if (running_) running_->close();
}

void FleetLink::on_pose(Instant measured, std::span<const float> state) {
  if (!running_ || measured > io::system_clock().now()) return;
  const std::optional<orders::Position> at = orders::position_in(state);
  if (!at || !at->yaw_rad) {
    return running_->sense([&](vda5050::Facts& facts) { facts.lost_at = measured; });
  }
  vda5050::Pose pose{measured, at->x_m, at->y_m, *at->yaw_rad};
  if (state.size() >= 5 && std::isfinite(state[3]) && std::isfinite(state[4])) {
    pose.velocity = {state[3], state[4]};
  }
  running_->sense([&](vda5050::Facts& facts) {
    if (!facts.last_pose || facts.last_pose->seen < measured) facts.last_pose = pose;
  });
}

void FleetLink::set_battery(double percent, bool charging) {
  if (!running_) return;
  vda5050::Battery battery{.seen = io::system_clock().now(), .charging = charging};
  const double clamped = std::clamp(percent, 0.0, 100.0);
  if (percent >= 0 && percent - clamped <= kChargeErrsByPercent) battery.percent = clamped;
  running_->sense([&](vda5050::Facts& facts) { facts.last_battery = battery; });
}

}  // namespace leash::host
