// Puts a robot on Leash. Give it frames, instructions and a motor base, and it commands that base
// 50 times a second, from fresh plans only. See docs/robots.md. This header needs C++17.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "leash/pixels.h"
#include "leash/task_status.h"

namespace leash {

// CLOCK_BOOTTIME. It never jumps, and runs on while the computer is suspended.
struct RobotClock {
  using duration = std::chrono::microseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<RobotClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept;
};

struct MotorCommand {
  double linear_m_s = 0;     // Forward.
  double angular_rad_s = 0;  // To the left.
  // The motor controller must brake from this time on, unless another command has come. If it only
  // knows a timeout, state that as base_timeout_ms in the config.
  RobotClock::time_point valid_until;
  // The command must be discarded if it reaches the controller after this, which is never later.
  RobotClock::time_point accept_by;
  // It repeats the last command's speeds, with later deadlines. See takes_renewals().
  bool renewal = false;
};

// Only the 50 Hz thread calls it, so no call may allocate, lock or wait. A fork() of the program
// makes any write to memory wait, so a program that forks needs a NativeBase.
class MotorBase {
 public:
  virtual ~MotorBase() = default;

  // True only if the wheels are known to stand still now. After a start or a freeze, no command
  // comes until they do, but for a zero behind a late one.
  virtual bool at_rest() noexcept = 0;
  // At most once a tick. The command must have left for the controller when this returns,
  // unless left_at() says when it did.
  virtual void send(const MotorCommand& command) noexcept = 0;
  // For a base whose send() can fail, or only hands the command on: when the last one left, or a
  // time past its `accept_by` if it has not. The robot then logs a missed tick and ends the
  // plan. It brakes a base that still drives under its timeout, unless that is at_rest(). Give
  // the true time however late it was: a zero follows once the wheels should have stopped.
  virtual std::optional<RobotClock::time_point> left_at() noexcept { return std::nullopt; }
  // True lets send() be called once more between two ticks, with a renewal. That gains 3 to 8% in
  // metres (journal/blend-and-renewal.md). It is off by default since the tick's own command may
  // follow at once, and since left_at() or the return of send() must show when the controller
  // really had it. Turn it on for a DeadlineMotorBase that meets both.
  virtual bool takes_renewals() noexcept { return false; }
};

// Derive from this instead only if the motor controller itself obeys `valid_until` and `accept_by`.
// The config then needs no base_timeout_ms.
class DeadlineMotorBase : public MotorBase {};

// A base that the library drives itself, so that no fork of the program holds it up. See
// docs/bases.md.
class NativeBase {
 public:
  struct Recipe;
  explicit NativeBase(std::shared_ptr<Recipe> recipe) : recipe_(std::move(recipe)) {}

 private:
  friend class Robot;
  friend class BaseTest;
  std::shared_ptr<Recipe> recipe_;
};

// A motor controller that runs leash_keeper.h, on the port that the config's [keeper] names.
NativeBase keeper_base();

struct DescriptorOptions {
  // The controller obeys valid_until_us and accept_by_us, so the config needs no base_timeout_ms.
  bool obeys_deadlines = false;
  // The base is at rest while fresh odometry is within these, in m/s and rad/s.
  double rest_speed = 0.01;
  double rest_turn_rate = 0.02;
};

inline constexpr const char* kDescriptorFormat =
    "{linear_m_s:.6f} {angular_rad_s:.6f} {valid_until_us} {accept_by_us}\n";

// Writes each command as text to a duplicate of `fd`: a serial port, a socket or a pipe. `format`
// may also use valid_for_us. It needs add_odometry(). Throws std::invalid_argument, saying what to
// mend, for a bad descriptor or format, or a line that is too slow for the format.
NativeBase descriptor_base(int fd, std::string format = kDescriptorFormat,
                           DescriptorOptions options = {});

// What a keeper measures. The pose is reckoned from its speeds, from the robot's start, and drifts.
// So it is no position on the site's map: leave pose_on_map out of the config.
struct Odometry {
  RobotClock::time_point measured;
  double x_m = 0;
  double y_m = 0;
  double yaw_rad = 0;
  double linear_m_s = 0;
  double angular_rad_s = 0;
};

// See docs/tasks.md.
struct Task {
  std::string instruction;
  // A JPEG of up to 256 KiB, for a model that takes one.
  std::string goal_image{};  // NOLINT(readability-redundant-member-init): {"text"} is enough.
  // Its weight when servers are short, up to that of the robot's key. 0: the config's `priority`.
  double priority = 0;
  // Your own id for it, of up to 128 bytes. Its status, its answers and the log then have that.
  std::string name{};  // NOLINT(readability-redundant-member-init)
};

// What the model said with a plan that the robot admitted.
struct Answer {
  TaskId task{};
  RobotClock::time_point captured;  // Of the plan's frame.
  std::string model_version;
  std::map<std::string, double> values;  // The model's named outputs.
  // Its `done` was 0.5 or more, which has ended the task. True once for a task at most.
  bool done = false;
  std::string task_name{};  // NOLINT(readability-redundant-member-init): as in Task.
};

// Why a robot is halted or held.
struct Halt {
  std::string code;  // Such as "camera_silent". docs/robots.md lists them, and none ever changes.
  std::string sentence;
};

// Any thread may call it. Only the constructor, the destructor and reload_key() wait for a disk.
// Its threads block signals, so that none is taken from the program. A process that a listener or
// the Notice starts inherits that mask, unless it is given another.
class Robot {
 public:
  enum class State {
    kParked,   // It has no instruction.
    kWaiting,  // It is at rest for want of a plan.
    kDriving,
    kBraking,
    kHalted,  // A local stop, its camera, its disk or its base. halt() says which.
    kHeld,    // By set_hold() or an operator, with no fault.
  };

  // Gets a sentence for the operator, on a thread of its own. While it waits, the robot drives on,
  // and sentences beyond a thousand are dropped. It may call the robot.
  using Notice = std::function<void(const std::string& sentence)>;

  // Starts the robot, parked. `base` must outlive it. Notices go to standard error by default.
  // Throws std::runtime_error, saying what to mend, for a bad config, key or log folder.
  Robot(const std::filesystem::path& config, MotorBase& base, const Notice& notice = {});
  Robot(const std::filesystem::path& config, DeadlineMotorBase& base, const Notice& notice = {});
  // Also for a keeper that does not suit the config. Throws std::invalid_argument for a
  // descriptor_base that another robot is driving.
  Robot(const std::filesystem::path& config, const NativeBase& base, const Notice& notice = {});
  Robot(const Robot&) = delete;
  Robot& operator=(const Robot&) = delete;
  // Drops the tasks, brakes to rest, ends the log cleanly, signs off with the relay, and waits for
  // the listeners and the Notice. It gives up on a call that lasts 5 s more, which must then not
  // use the robot again. exit() does the same, and gives up after 3 s. A forked child has no robot,
  // and may only destroy its copy, which does nothing.
  ~Robot();

  // `captured` is when the camera took the picture, not when the program got it. `state` goes to
  // the model with the image; begin it with x, y, yaw, v and w, as they were at the capture. Those
  // are its position on the site's map only if the config has pose_on_map = true.
  void add_frame(RobotClock::time_point captured, std::string jpeg, std::vector<float> state = {});
  // From one of the config's `cameras`. A frame is sent with a new image from each, and its plan is
  // only as fresh as the oldest.
  void add_view(std::string camera, RobotClock::time_point captured, std::string jpeg);
  // These two copy the pixels, which the robot then scales and encodes as its config's [pixels]
  // says. They throw std::invalid_argument, saying what to mend, if the sizes do not fit together.
  void add_frame(RobotClock::time_point captured, const Pixels& pixels,
                 std::vector<float> state = {});
  void add_view(std::string camera, RobotClock::time_point captured, const Pixels& pixels);
  // Logs the note's first 200 bytes, and keeps every frame from 20 s before until 10 s after, as a
  // halt does. See docs/incidents.md.
  void mark(std::string note = {});
  // Puts the robot in the queue for a person, with the reason's first 120 bytes, and marks that. It
  // drives on. An empty reason withdraws it, and so does a takeover. See docs/takeover.md.
  void ask_for_help(std::string why);

  // Drops every other task, and ends the plan that is driving, even if the instruction is the same.
  // An empty one parks the robot.
  TaskId set_task(Task task);
  // Short for set_task({text}).
  void set_instruction(std::string text);
  // It begins when those before it have ended, with no stop between: at once, if there are none.
  TaskId queue_task(Task task);
  // It begins now, and ends the plan that is driving. The one that it interrupts is next.
  TaskId insert_task(Task task);
  // False if it has ended already. Cancelling the current one ends the plan that is driving.
  bool cancel_task(TaskId task);
  // Ends the task as the model's `done` would. Does nothing unless it is the current one.
  void finish_task(TaskId task);
  // As Task::priority, for the current task or a queued one.
  void set_priority(TaskId task, double priority);
  // The first open task with that name, or else the last that ended. If there is none, an id that
  // names no task.
  [[nodiscard]] TaskId find_task(const std::string& name) const;
  // These two show every call that has returned, so a refusal shows at once.
  [[nodiscard]] TaskStatus task_status(TaskId task) const;
  [[nodiscard]] std::vector<OpenTask> tasks() const;  // The current one first.
  // The log's id for this run of the robot. With a new one, all earlier tasks have been lost.
  [[nodiscard]] std::uint64_t boot() const noexcept;
  // `listener` hears once of each task's end, in order, on the same thread as on_answer()'s.
  void on_task_end(std::function<void(const TaskStatus&)> listener);
  // `listener` gets each answer, in order, on a thread of its own, and may call the robot. If it
  // falls a thousand behind it misses some, but none that is `done`. The destructor waits for it.
  void on_answer(std::function<void(const Answer&)> listener);
  // From now on only `version` may plan, or `fallback` while that is absent or fails. Empty: any.
  // A plan that is driving runs on, but no other version's starts once this has returned.
  // Throws std::invalid_argument for a name of over 128 bytes, and the last pin then stays.
  void set_model(std::string version, std::string fallback = {});
  // Which radio cell the robot is in, and its bit rate there (0: not known). Relays share a cell's
  // air among the robots that name it. Leash reads this itself from a Wi-Fi card in this computer,
  // so call it only behind a bridge or on another kind of radio, at each change.
  void set_radio(std::string cell, double mbit_s = 0);
  // For the fleet manager of the config's [vda5050]. A reading lasts a minute. Up to 110 counts as
  // 100. Outside 0 to 110, the charge is not known.
  void set_battery(double percent, bool charging = false);

  // Brakes from the next tick until it is released. Even the shortest press ends the plan that is
  // driving. Safe in a signal handler.
  void set_local_stop(bool stop) noexcept;
  // Brakes just as the local stop does, but is no fault: for giving way in traffic. The robot keeps
  // its tasks and its place in line for servers. Safe in a signal handler. It outlasts a restart
  // once it is on the disk, one sync later.
  void set_hold(bool hold) noexcept;
  // Holds the forward and backward speed to this, in m/s. A robot that is faster brakes from the
  // next tick, and then follows fresh plans along their paths, only slower. Infinity lifts it.
  // Zero or less, or NaN, holds the robot still. Safe in a signal handler. It outlasts a restart
  // once it is on the disk, one sync later. One that keeps changing may be saved lower.
  void set_speed_limit(double m_s) noexcept;
  // Each hold, limit and fault that stands, and whose it is: "a hold from the robot's own
  // software".
  [[nodiscard]] std::vector<std::string> restraints() const;

  // Give it the wheels' measured speeds, ten times a second or more, and the robot halts when they
  // do not follow its commands. Not from the base's own calls: it takes a lock. A keeper gives
  // its own, and this then does nothing.
  void add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s);
  // The keeper's latest. Absent until it has reported, and for any other base.
  [[nodiscard]] std::optional<Odometry> odometry() const;
  // Ends the halt of a base that ran faster than it was told. It is for a person to decide, and
  // no restart does it.
  void clear_fault() noexcept;

  [[nodiscard]] State state() const noexcept;
  // Absent if nothing on the robot keeps it from driving. A parked robot may have one too.
  [[nodiscard]] std::optional<Halt> halt() const;
  // That reason, and then each other that stood at the last tick.
  [[nodiscard]] std::vector<Halt> halts() const;

  // Takes a rotated key from the same file. If it throws std::runtime_error, the old key stays.
  void reload_key();

 private:
  class Impl;
  friend struct EmbeddedRobot;

  std::unique_ptr<Impl> impl_;
};

}  // namespace leash
