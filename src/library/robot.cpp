#include "leash/robot.h"

#include <pthread.h>

#include <thread>
#include <utility>

#include "host/robot/deployed_robot.h"
#include "host/robot/stop_latch.h"
#include "host/signals_blocked.h"

namespace leash {
namespace {

class UsersBase final : public host::MotorBase {
 public:
  explicit UsersBase(leash::MotorBase& base) : base_(base) {}

  guard::Senses sense() override {
    return {.base_at_rest = base_.at_rest(), .local_stop = stop.take()};
  }

  void send(const guard::Command& command) override {
    base_.send({.linear_m_s = command.velocity.linear_um_s / 1e6,
                .angular_rad_s = command.velocity.angular_urad_s / 1e6,
                .valid_until = RobotClock::time_point(command.valid_until.time_since_epoch()),
                .accept_by = RobotClock::time_point(command.accept_by.time_since_epoch())});
  }

  std::optional<Instant> left_at() override {
    const auto left = base_.left_at();
    return left ? std::optional(Instant(left->time_since_epoch())) : std::nullopt;
  }

  host::StopLatch stop;

 private:
  leash::MotorBase& base_;
};

host::Task inner(Task task) {
  return {{}, std::move(task.instruction), std::move(task.goal_image), task.priority};
}

}  // namespace

RobotClock::time_point RobotClock::now() noexcept {
  return time_point(io::system_clock().now().time_since_epoch());
}

class Robot::Impl {
 public:
  Impl(const host::RobotConfig& config, MotorBase& users_base, const host::Voice& voice)
      : base(users_base), robot(loop, config, base, voice), thread([this] {
          pthread_setname_np(pthread_self(), "leash-control");
          loop.run();
        }) {}

  static std::unique_ptr<Impl> start(Result<host::RobotConfig> config, MotorBase& base,
                                     const Notice& notice) {
    const host::SignalsBlocked blocked;
    return std::make_unique<Impl>(or_throw(std::move(config)), base,
                                  notice ? host::voice_to(notice) : host::Voice{});
  }

  ~Impl() { robot.shut_down(); }

  io::Loop loop;
  UsersBase base;
  host::DeployedRobot robot;
  std::jthread thread;
};

Robot::Robot(const std::filesystem::path& config, MotorBase& base, const Notice& notice)
    : impl_(Impl::start(host::load_config(config, host::read_robot_config), base, notice)) {}

Robot::Robot(const std::filesystem::path& config, DeadlineMotorBase& base, const Notice& notice)
    : impl_(
          Impl::start(host::load_config(config, host::read_deadline_robot_config), base, notice)) {}

Robot::~Robot() = default;

void Robot::add_frame(RobotClock::time_point captured, std::string jpeg, std::vector<float> state) {
  impl_->robot.add_frame(Instant(captured.time_since_epoch()), std::move(jpeg), std::move(state));
}

void Robot::set_instruction(std::string text) { set_task({std::move(text)}); }

void Robot::add_view(std::string camera, RobotClock::time_point captured, std::string jpeg) {
  impl_->robot.add_view(std::move(camera), Instant(captured.time_since_epoch()), std::move(jpeg));
}

TaskId Robot::set_task(Task task) { return impl_->robot.set_task(inner(std::move(task))); }

TaskId Robot::queue_task(Task task) { return impl_->robot.queue_task(inner(std::move(task))); }

TaskId Robot::insert_task(Task task) { return impl_->robot.insert_task(inner(std::move(task))); }

bool Robot::cancel_task(TaskId task) { return impl_->robot.cancel_task(task); }

void Robot::finish_task(TaskId task) { impl_->robot.finish_task(task); }

void Robot::set_priority(TaskId task, double priority) {
  impl_->robot.set_priority(task, priority);
}

TaskStatus Robot::task_status(TaskId task) const { return impl_->robot.tasks().status(task); }

std::vector<OpenTask> Robot::tasks() const {
  std::vector<OpenTask> open;
  for (const auto& task : impl_->robot.tasks().open()) {
    open.push_back({task->id, task->instruction, task->priority});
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
              answer.model_version, answer.values, answer.done});
  });
}

void Robot::set_model(std::string version, std::string fallback) {
  impl_->robot.set_model(std::move(version), std::move(fallback));
}

void Robot::set_local_stop(bool stop) noexcept { impl_->base.stop.set(stop); }

void Robot::set_hold(bool hold) noexcept { impl_->robot.base().set_hold(hold); }

void Robot::set_speed_limit(double m_s) noexcept { impl_->robot.restraints().set_speed_limit(m_s); }

void Robot::add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s) {
  impl_->robot.base().add_odometry(Instant(measured.time_since_epoch()), linear_m_s, angular_rad_s);
}

void Robot::clear_fault() noexcept { impl_->robot.base().clear_fault(); }

Robot::State Robot::state() const noexcept {
  switch (impl_->robot.motion()) {
    case wire::WAITING:
      return State::kWaiting;
    case wire::DRIVING:
      return State::kDriving;
    case wire::BRAKING:
      return State::kBraking;
    case wire::HALTED:
      return State::kHalted;
    default:
      return impl_->robot.hindrance() == log::Hindrance::HELD ? State::kHeld : State::kParked;
  }
}

void Robot::reload_key() { or_throw(impl_->robot.reload_key()); }

}  // namespace leash
