#include "leash/robot.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <future>
#include <mutex>
#include <set>
#include <stdexcept>
#include <thread>
#include <utility>

#include "host/patience.h"
#include "host/robot/deployed_robot.h"
#include "host/signals_blocked.h"
#include "host/unforked.h"
#include "io/disk/descriptor.h"
#include "io/thread.h"
#include "library/embedded.h"
#include "library/motors.h"
#include "log/hindrance.h"

namespace leash {
namespace {

// A robot in a global still dials while exit handlers run, and one of those would be OpenSSL's.
[[maybe_unused]] const int kOpenSslStays = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

// Far longer than a brake and a sign-off take. It ends the wait of an exit that holds the robot up,
// as one from the base's own calls does.
constexpr Duration kBrakeAtExitWithin = 10s;
constexpr Duration kCallbackAtExitWithin = 3s;
// Longer, since the program goes on, and frees what such a call may still use.
constexpr Duration kCallbackAtEndWithin = 5s;

host::Task inner(Task task) {
  return {{},
          std::move(task.instruction),
          std::move(task.goal_image),
          task.priority,
          std::move(task.name)};
}

host::Picture copy_of(const Pixels& pixels) {
  Result<jpeg::SharedRaw> raw = jpeg::take_pixels(pixels);
  if (!raw) throw std::invalid_argument(raw.error().message);
  return {{}, *std::move(raw)};
}

}  // namespace

// There is one way down: brake and end the log, sign off, let the callbacks finish, save the
// restraints, and only then free what those use. An exit takes all but the last step, before any
// static that the robot may use is gone.
class Robot::Impl : public host::Unforked {
 public:
  Impl(const Setup& setup, Notice notice)
      : notices(notice ? std::make_unique<host::Notices>(std::move(notice)) : nullptr),
        voice(notices ? notices->voice() : host::Voice{}),
        base(loop, setup, voice,
             [this](const bases::Reckoning& now) {
               robot.add_odometry(now.measured, now.linear_m_s, now.angular_rad_s);
             }),
        robot(loop, setup.config, base, voice),
        stopped(std::async(std::launch::async, [this]() noexcept {
          io::begin_thread("leash-control");
          loop.run();
          robot.custodian().begin_last_call();  // Robots that end together wait together.
        })) {}

  static std::unique_ptr<Impl> start(const Setup& setup, const Notice& notice) {
    io::fill_standard_descriptors();
    const host::SignalsBlocked blocked;
    auto impl = std::make_unique<Impl>(setup, notice);
    std::atexit(stop_all);  // Anew each time, to come before the destructor of this one's base.
    const std::lock_guard lock(running().mutex);
    running().robots.insert(impl.get());
    return impl;
  }

  // False if it must not be freed: in a forked child, which has none of its threads, or while one
  // of those is stuck.
  bool end() {
    if (!is_running()) return false;
    stop();
    {
      const std::lock_guard lock(running().mutex);
      running().robots.erase(this);
    }
    const bool heard = await_callbacks(kCallbackAtEndWithin);
    const bool saved = await_disk();
    if (heard) return saved;
    robot.abandon_listeners();
    if (notices) notices->abandon();
    host::warn(
        "the robot has stopped, but a listener or the Notice has not returned; no other call will "
        "follow it, and the log's folder stays taken until the program ends");
    return false;
  }

  void begin_stop() {
    if (stopped.wait_for(0s) != std::future_status::ready) robot.shut_down();
  }

  void stop() {
    begin_stop();
    stopped.wait();
    sign_off();
  }

  // The control thread learns of a restraint only from the next tick, and the first is 200 ms off.
  log::Hindrance::Reason hindrance() {
    const log::Hindrance::Reason told = robot.hindrance();
    if (told != log::Hindrance::NONE && told != log::Hindrance::HELD) return told;
    const log::Hindrance::Reason next = robot.base().restrained_by();
    if (base.stop.is_held() && !log::is_base_fault(next)) return log::Hindrance::LOCAL_STOP;
    return next == log::Hindrance::NONE ? told : next;
  }

  const std::unique_ptr<host::Notices> notices;
  const host::Voice voice;
  io::Loop loop;
  Motors base;
  host::DeployedRobot robot;
  const std::shared_future<void> stopped;

 private:
  struct Running {
    std::mutex mutex;
    std::set<Impl*> robots;
    std::atomic<bool> braking = false;  // For an exit.
  };

  static Running& running() {
    static Running* all = [] {
      pthread_atfork(nullptr, nullptr, [] { std::construct_at(&running()); });
      return new Running;
    }();
    return *all;
  }

  bool await_callbacks(Duration patience) {
    const bool heard = robot.await_listeners(patience);
    return (!notices || notices->close(patience)) && heard;
  }

  // Python may never free a robot whose listener is stuck, so the restraints are saved here too.
  void sign_off() {
    std::call_once(signed_off_, [this] {
      robot.close_fleet_link();
      disk_answers_ = robot.save_restraints();
    });
    robot.custodian().finish();
  }

  bool await_disk() {
    if (disk_answers_ && robot.save_restraints() && robot.await_log()) return true;
    host::warn(
        "the robot has stopped, but its disk does not answer; its last restraints and records may "
        "be lost, and the log's folder stays taken until the program ends");
    return false;
  }

  bool is_running() {
    const std::lock_guard lock(running().mutex);
    return running().robots.contains(this);
  }

  // Each handler runs once, so a second exit would pass the first by. A listener that exits when
  // its task is dropped makes one.
  static void await_brakes() {
    if (!running().braking) return;
    std::atexit(await_brakes);
    while (running().braking) std::this_thread::sleep_for(1ms);
  }

  static void stop_all() {
    const std::lock_guard lock(running().mutex);
    running().braking = true;
    std::atexit(await_brakes);
    for (Impl* one : running().robots) one->robot.shut_down();
    host::wait_patiently(kBrakeAtExitWithin, [](Duration time) {
      return std::ranges::all_of(running().robots, [time](const Impl* one) {
        return one->stopped.wait_for(time) == std::future_status::ready;
      });
    });
    running().braking = false;
    for (Impl* one : running().robots) one->sign_off();
    for (Impl* one : running().robots) one->await_callbacks(kCallbackAtExitWithin);
    for (Impl* one : running().robots) one->await_disk();
  }

  std::once_flag signed_off_;
  bool disk_answers_ = true;
};

Robot::Robot(const std::filesystem::path& config, MotorBase& base, const Notice& notice)
    : impl_(Impl::start(set_up(config, base), notice)) {}

Robot::Robot(const std::filesystem::path& config, DeadlineMotorBase& base, const Notice& notice)
    : impl_(Impl::start(set_up(config, base), notice)) {}

Robot::Robot(const std::filesystem::path& config, const NativeBase& base, const Notice& notice)
    : impl_(Impl::start(set_up(config, *base.recipe_), notice)) {}

void EmbeddedRobot::begin_stop(Robot& robot) { robot.impl_->begin_stop(); }

bool EmbeddedRobot::wind_down(Robot& robot, Duration patience) {
  robot.impl_->stop();
  return robot.impl_->robot.await_listeners(patience);
}

Robot::~Robot() {
  if (!impl_->end()) std::ignore = impl_.release();
}

void Robot::add_frame(RobotClock::time_point captured, std::string jpeg, std::vector<float> state) {
  impl_->robot.add_pose(Instant(captured.time_since_epoch()), state);
  impl_->robot.add_frame(Instant(captured.time_since_epoch()), {std::move(jpeg)}, std::move(state));
}

void Robot::set_instruction(std::string text) { set_task({std::move(text)}); }

void Robot::add_view(std::string camera, RobotClock::time_point captured, std::string jpeg) {
  impl_->robot.add_view(std::move(camera), Instant(captured.time_since_epoch()), {std::move(jpeg)});
}

void Robot::add_frame(RobotClock::time_point captured, const Pixels& pixels,
                      std::vector<float> state) {
  impl_->robot.add_pose(Instant(captured.time_since_epoch()), state);
  impl_->robot.add_frame(Instant(captured.time_since_epoch()), copy_of(pixels), std::move(state));
}

void Robot::add_view(std::string camera, RobotClock::time_point captured, const Pixels& pixels) {
  impl_->robot.add_view(std::move(camera), Instant(captured.time_since_epoch()), copy_of(pixels));
}

void Robot::mark(std::string note) { impl_->robot.mark(std::move(note)); }

void Robot::ask_for_help(std::string why) { impl_->robot.ask_for_help(std::move(why)); }

TaskId Robot::set_task(Task task) { return impl_->robot.set_task(inner(std::move(task))); }

TaskId Robot::queue_task(Task task) { return impl_->robot.queue_task(inner(std::move(task))); }

TaskId Robot::insert_task(Task task) { return impl_->robot.insert_task(inner(std::move(task))); }

bool Robot::cancel_task(TaskId task) { return impl_->robot.cancel_task(task); }

void Robot::finish_task(TaskId task) { impl_->robot.finish_task(task); }

void Robot::set_priority(TaskId task, double priority) {
  impl_->robot.set_priority(task, priority);
}

TaskId Robot::find_task(const std::string& name) const { return impl_->robot.tasks().named(name); }

TaskStatus Robot::task_status(TaskId task) const { return impl_->robot.tasks().status(task); }

std::vector<OpenTask> Robot::tasks() const {
  std::vector<OpenTask> open;
  for (const auto& task : impl_->robot.tasks().open()) {
    open.push_back({task->id, task->instruction, task->priority, task->name});
  }
  return open;
}

std::uint64_t Robot::boot() const noexcept {
  return static_cast<std::uint64_t>(impl_->robot.boot());
}

void Robot::on_task_end(std::function<void(const TaskStatus&)> listener) {
  impl_->robot.on_task_end(std::move(listener));
}

void Robot::on_answer(std::function<void(const Answer&)> listener) {
  if (!listener) return impl_->robot.on_answer({});
  impl_->robot.on_answer([listener = std::move(listener)](const host::Answer& answer) {
    listener({answer.task, RobotClock::time_point(answer.captured.time_since_epoch()),
              answer.model_version, answer.values, answer.done, answer.task_name});
  });
}

void Robot::set_model(std::string version, std::string fallback) {
  impl_->robot.set_model(std::move(version), std::move(fallback));
}

void Robot::set_radio(std::string cell, double mbit_s) {
  impl_->robot.set_radio(std::move(cell), mbit_s);
}

void Robot::set_battery(double percent, bool charging) {
  impl_->robot.set_battery(percent, charging);
}

void Robot::set_local_stop(bool stop) noexcept { impl_->base.stop.set(stop); }

void Robot::set_hold(bool hold) noexcept { impl_->robot.restraints().set_hold(hold); }

void Robot::set_speed_limit(double m_s) noexcept { impl_->robot.restraints().set_speed_limit(m_s); }

void Robot::add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s) {
  if (impl_->base.keeper) return;
  if (impl_->base.descriptor)
    impl_->base.descriptor->add_odometry(measured, linear_m_s, angular_rad_s);
  impl_->robot.add_odometry(Instant(measured.time_since_epoch()), linear_m_s, angular_rad_s);
}

std::optional<Odometry> Robot::odometry() const {
  const auto reckoning = impl_->base.keeper ? impl_->base.keeper->odometry() : std::nullopt;
  if (!reckoning) return std::nullopt;
  const auto [measured, x, y, yaw, linear, angular] = *reckoning;
  return Odometry{RobotClock::time_point(measured.time_since_epoch()), x, y, yaw, linear, angular};
}

void Robot::clear_fault() noexcept { impl_->robot.base().clear_fault(); }

std::optional<Halt> Robot::halt() const {
  const std::vector<Halt> all = halts();
  return all.empty() ? std::nullopt : std::optional(all.front());
}

std::vector<Halt> Robot::halts() const {
  std::vector<Halt> all;
  for (const auto reason : log::led_by(impl_->hindrance(), impl_->robot.hindrances())) {
    all.push_back({log::code_of(reason), std::string(log::describe(reason))});
  }
  return all;
}

Robot::State Robot::state() const noexcept {
  switch (impl_->robot.motion()) {
    case wire::DRIVING:
      return State::kDriving;
    case wire::BRAKING:
      return State::kBraking;
    case wire::HALTED:
      return State::kHalted;
    default:
      break;
  }
  const log::Hindrance::Reason reason = impl_->hindrance();
  if (reason == log::Hindrance::HELD) return State::kHeld;
  if (impl_->robot.tasks().head().task == nullptr) return State::kParked;
  return reason == log::Hindrance::NONE ? State::kWaiting : State::kHalted;
}

std::vector<std::string> Robot::restraints() const { return impl_->robot.restraints().standing(); }

void Robot::reload_key() { or_throw(impl_->robot.reload_key()); }

}  // namespace leash
