// A robot on the system's own clock, network and disk.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "host/console.h"
#include "host/order_file.h"
#include "host/outlet.h"
#include "host/robot/fleet_link.h"
#include "host/robot/motors/checked_base.h"
#include "host/robot/robot_config.h"
#include "host/robot/robot_host.h"
#include "host/robot/saved_pin.h"
#include "io/net/secure_network.h"
#include "io/newest.h"
#include "io/warnings.h"
#include "jpeg/frame_filter.h"

namespace leash::host {

// One or the other.
struct Picture {
  std::string jpeg;
  leash::jpeg::SharedRaw raw;

  [[nodiscard]] std::size_t bytes() const { return raw ? raw->bytes.size() : jpeg.size(); }
};

Result<> check_pin(const robot::Pin& pin);

// One thread runs the loop. Any thread may make the other calls, which return at once.
class DeployedRobot {
 public:
  // `loop` and `base` must outlive it. Throws if the socket or the log's folder cannot be opened,
  // or the real-time priority that `config` requires is refused. The loop stops once it has shut
  // down.
  DeployedRobot(io::Loop& loop, const RobotConfig& config, MotorBase& base, const Voice& voice);

  // If the loop is held up, the oldest images give way.
  static constexpr std::size_t kMaxWaitingImages = 32;
  static constexpr std::size_t kMaxWaitingBytes = 64'000'000;

  // As in Control.
  void add_frame(Instant captured, Picture picture, std::vector<float> state);
  void add_view(std::string camera, Instant captured, Picture picture);
  // As in CheckedBase, and it is logged.
  void add_odometry(Instant measured, double linear_m_s, double angular_rad_s);
  // For the log. If the config says that poses are on the map, it is also the robot's position.
  void add_pose(Instant measured, std::span<const float> state);
  // Logs the note, and keeps a clip.
  void mark(std::string note);
  void ask_for_help(std::string why);
  [[nodiscard]] BootId boot() const { return host_.boot(); }
  // As in Tasks, which they have changed when they return. The first four give the task its id.
  TaskId set_task(Task task) { return add(std::move(task), &Tasks::replace); }
  TaskId queue_task(Task task) { return add(std::move(task), &Tasks::queue); }
  TaskId insert_task(Task task) { return add(std::move(task), &Tasks::insert); }
  TaskId follow_task(Task task) { return add(std::move(task), &Tasks::follow); }
  void begin_order();
  void reopen_order();
  void finish_step(std::string reason);
  void end_order(const std::string& reason);
  bool cancel_task(TaskId id);
  [[nodiscard]] const Tasks& tasks() { return host_.tasks(); }
  void finish_task(TaskId id);
  void set_priority(TaskId id, double priority);
  // Throws std::invalid_argument if check_pin() fails.
  void set_model(std::string version, std::string fallback);
  // As in Control. From then on, what Linux says of its Wi-Fi is ignored.
  void set_radio(std::string cell, double mbit_s);
  void set_battery(double percent, bool charging) { fleet_.set_battery(percent, charging); }
  void shut_down();

  // `listener` is called on a thread of its own, which the destructor waits for. If it falls a
  // thousand answers behind, it misses some, but none that is `done`. From a `done` on, the
  // thread waits until the log has that.
  void on_answer(std::function<void(const Answer&)> listener);
  // On the same thread. It misses none.
  void on_task_end(std::function<void(const TaskStatus&)> listener);
  // Only for the loop's thread, on which `listener` follows each call that may change the tasks.
  void on_tasks_change(std::function<void()> listener) { change_listener_ = std::move(listener); }
  // True once the first two have heard all that there is. As Outlet::drain_while_moving().
  bool await_listeners(Duration patience) { return outlet_.drain_while_moving(patience); }
  void abandon_listeners() { outlet_.abandon(); }

  void close_fleet_link() { fleet_.close(); }
  // For an exit. After a false, a thread is stuck in the disk, and the destructor would wait for
  // it.
  bool save_restraints() { return restraints_.flush(10s); }
  bool await_log() { return host_.await_log(3s); }
  // After those, on the loop's thread: the disk took the last restraints and records.
  bool has_saved_all() { return !restraints_.saving_fails() && host_.control()->has_ended_log(); }
  [[nodiscard]] retention::Custodian& custodian() { return custodian_; }

  [[nodiscard]] CheckedBase& base() { return base_; }
  [[nodiscard]] bool had_saved_pin() const { return saved_pin_.was_there(); }
  [[nodiscard]] Restraints& restraints() { return restraints_; }

  // Reads the key's file again, for the handshakes from now on. On an error the old key stays.
  Result<> reload_key();

  [[nodiscard]] wire::Motion motion() const { return motion_; }
  [[nodiscard]] log::Hindrance::Reason hindrance() const { return hindrance_; }
  [[nodiscard]] log::Reasons hindrances() const { return hindrances_; }
  [[nodiscard]] log::Hindrance::Reason relay_cause() const { return relay_cause_; }
  // As in Whereabouts.
  [[nodiscard]] double unseen_m() const { return unseen_m_; }

 private:
  RobotOptions with_hooks(const RobotConfig& config);
  void on_status(const RobotStatus& status);
  void post_image(std::size_t bytes, std::function<void()> take);
  bool clean(const std::string& camera, Instant captured, Picture& picture);
  TaskId add(Task task, const std::function<Result<>(Tasks&, Task)>& how);
  void follow_tasks();

  io::Loop& loop_;
  const Membership membership_;
  const Voice voice_;
  const Restraints::HowTo how_to_;
  const bool pose_on_map_;
  io::Warnings warnings_{voice_.warn};
  struct Filter {
    explicit Filter(jpeg::FrameFilter filter) : frames(std::move(filter)) {}
    jpeg::FrameFilter frames;
    Instant captured = kNever;  // Of the last one.
    bool told_of_wait = false;
  };
  std::map<std::string, Filter> filters_;  // By camera.
  std::optional<Epoch> epoch_;             // Absent until the first status.
  std::mutex images_mutex_;
  // Each one's bytes, and what hands it to the Control.
  std::deque<std::pair<std::size_t, std::function<void()>>> images_;
  std::size_t image_bytes_ = 0;
  std::mutex marks_mutex_;
  io::TokenBucket marks_;
  io::Newest dropped_mark_{loop_};
  io::Newest new_plea_{loop_};
  io::Newest new_tasks_{loop_};
  io::Newest new_pin_{loop_};
  io::Newest new_radio_{loop_};
  Tracker tracker_;
  std::mutex pin_mutex_;
  std::optional<robot::Pin> pin_;  // The last that was asked for.
  bool ending_ = false;
  std::atomic<wire::Motion> motion_ = wire::PARKED;
  std::atomic<log::Hindrance::Reason> hindrance_ = log::Hindrance::NONE;
  std::atomic<log::Reasons> hindrances_ = 0;
  std::atomic<log::Hindrance::Reason> relay_cause_ = log::Hindrance::NONE;
  std::atomic<double> unseen_m_ = 0;
  log::Hindrance::Reason told_halt_ = log::Hindrance::NONE;
  std::shared_ptr<io::Disk> disk_;
  std::unique_ptr<io::Socket> socket_;
  io::SecureNetwork network_;
  Restraints restraints_;
  SavedPin saved_pin_;
  CheckedBase base_;
  OrderFile orders_;
  RobotHost host_;
  retention::Custodian custodian_;
  bool told_radio_ = false;
  std::jthread wifi_;
  std::atomic<std::uint64_t> last_task_ = static_cast<std::uint64_t>(host_.boot()) >> 12;
  std::function<void()> change_listener_;
  std::function<void(const Answer&)> answer_listener_;  // Only the outlet's thread touches these.
  std::function<void(const TaskStatus&)> end_listener_;
  Outlet outlet_;                   // Last, since a listener may call any of the above.
  std::promise<void> done_synced_;  // The outlet waits until it is replaced or destroyed.
  FleetLink fleet_;
};

}  // namespace leash::host
