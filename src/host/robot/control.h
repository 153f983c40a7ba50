// All that a robot's process does on its control thread, on a real board and in the simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "guard/limits.h"
#include "host/robot/board.h"
#include "host/robot/images/cameras.h"
#include "host/robot/images/frame_encoder.h"
#include "host/robot/images/past_images.h"
#include "host/robot/images/recorder.h"
#include "host/robot/log_loop.h"
#include "host/robot/tasks.h"
#include "host/robot/tracker.h"
#include "io/warnings.h"
#include "robot/plight.h"
#include "robot/robot.h"
#include "wire/network.h"

namespace leash::host {

struct RobotStatus {
  Epoch epoch{};
  std::string_view relay;  // The one that holds that epoch.
  wire::Motion motion = wire::PARKED;
  log::Hindrance::Reason hindrance = log::Hindrance::NONE;  // The robot's own.
  std::string_view note;                                    // As in wire::Telemetry.
  // Why no plans come, once the robot has waited a few seconds for one.
  log::Hindrance::Reason relay_cause = log::Hindrance::NONE;
  log::Reasons hindrances = 0;  // All of the robot's own.
};

struct RobotOptions {
  std::string name;
  std::vector<std::string> relays;   // Addresses to start from.
  guard::Limits limits;              // They have passed find_bad_limit().
  robot::Pin pin;                    // To begin with.
  double priority = 0;               // The everyday weight. 0: that of the robot's key.
  std::vector<std::string> cameras;  // Besides the main one.
  PastFrames past_frames;
  PixelOptions pixels;
  // A look then shows the last picture of a camera that has gone silent. That costs a copy of each,
  // so only a deployed robot turns it on, and not a simulated fleet (journal/takeover.md).
  bool keeps_last_picture = false;
  Tracker* tracker = nullptr;  // If there is one, its points are logged.
  robot::Declared declared;
  robot::ObedienceOptions orders;       // With no `restrain`, the robot takes no part in orders.
  std::optional<robot::Freeze> freeze;  // As it was last saved.
  // Any may be empty. The control thread calls them, so they must not wait.
  std::function<log::Hindrance::Reason()> stop_reason;     // As in MotorBase.
  std::function<log::Reasons()> take_stops;                // As in CheckedBase.
  std::function<std::uint32_t()> add_pin;                  // As in CheckedBase.
  std::function<std::string()> inherited;                  // As in Restraints.
  std::function<std::string(bool only_at_rest)> standing;  // Likewise, in one text.
  std::function<void(const RobotStatus&)> on_status;       // At the start, and on each change.
  std::function<void(double)> on_unseen;         // Whereabouts::unseen_m(), at each event.
  std::function<void(log::Image)> keep_image;    // Of each admitted plan.
  Recorder::Film film;                           // Each frame.
  Recorder::KeepClip keep_clip;                  // Of a halt or a takeover.
  std::function<void(std::string)> on_incident;  // As in Plight.
  std::function<void(const std::optional<robot::Freeze>&)> save_freeze;
  std::function<bool(robot::TimedStop&)> take_timed_stop;
  std::function<std::optional<double>()> measured_m;  // As in CheckedBase.
  std::function<robot::Archiving()> archiving;
  std::function<void(Instant)> on_short_of_air;  // At each frame, while it has a task too.
  // True before anything tells of a model's `done`. False once the log has that, or has ended.
  std::function<void(bool)> on_syncing_done;
  std::function<void(Answer)> on_answer;  // Likewise, and after a task that it ends has ended.
  std::function<void(const TaskStatus&)> on_task_end;  // As in Tasks, on whichever thread ended it.
};

// Ticks begin with one of the first three frames, or after 200 ms. The caller reads next_timer()
// and done() again after every call.
class Control final : public wire::Node, private robot::PilotPorts {
 public:
  Control(Board& board, wire::Network& network, RobotOptions options, BootId boot,
          std::uint64_t seed, io::Warn warn);

  [[nodiscard]] BootId boot() const { return boot_; }
  // The number that the next frame will get.
  [[nodiscard]] FrameNumber next_frame() const { return FrameNumber{frames_ + 1}; }
  // No frame that was captured before this is sent.
  [[nodiscard]] Instant send_from() const { return robot_ ? robot_->send_from() : kNever; }
  // It has shut down.
  [[nodiscard]] bool done() const { return robot_ && robot_->done(); }
  [[nodiscard]] bool has_ended_log() { return robot_ && robot_->pilot().has_ended_log(); }

  // `captured` is on the board's clock. Returns the number of the newest frame.
  // With several cameras, a frame waits for a new image from each. A `raw` one stands in place of
  // `jpeg`.
  FrameNumber add_frame(Instant captured, std::string_view jpeg, std::span<const float> state,
                        jpeg::SharedRaw raw = {});
  void add_view(std::string_view camera, Instant captured, std::string_view jpeg,
                jpeg::SharedRaw raw = {});
  void on_untrusted_frame();
  // Where the robot was on the map at that time. Absent: it was lost.
  void set_position(Instant measured, const std::optional<orders::Position>& position);
  void note_mark(std::string note);
  void ask_for_help(std::string why) { plight_.ask(std::move(why)); }
  // Any thread may change these, and the control thread then calls follow_tasks().
  [[nodiscard]] Tasks& tasks() { return tasks_; }
  void follow_tasks();
  void set_pin(robot::Pin pin, std::uint32_t pins = 0);  // As in Pilot.
  // The radio cell that it is in, or none if the name is empty. A rate of 0 is not known.
  void set_radio(std::string_view cell, double mbit_s);
  // Drops the tasks, brakes to rest, logs a clean end and signs off.
  void shut_down();
  // The motor loop has a report that should not wait.
  void on_doorbell();
  void on_log_done(const LogLoop::Outcome& outcome);
  void on_log_space(const LogLoop::Outcome& outcome);

  // These read the board's clock afresh, since reports may have come after `now`.
  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override;
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override { return next_timer_; }

 private:
  template <typename Event>
  void enter(const Event& event);
  void start();
  void add_image(std::string_view camera, Instant captured, std::string_view jpeg,
                 std::span<const float> state, jpeg::SharedRaw raw);
  void encode_if_wanted(Instant now, Cameras::Frame& frame);
  void take_frame(const Cameras::Frame& frame);
  void show_still(Instant now);
  void save_freeze();
  void tell_pilot(Instant now);
  void tell_pin(Instant now);
  void pass_on_answer(Instant now);
  void set_syncing_done(bool syncing);
  void tell_status(Instant now);
  void check_age(Duration age);
  void warn(const std::string& sentence);

  bool order(const guard::Order& order) override;
  void append(log::Batch batch) override { board_.append(std::move(batch)); }
  WallTime wall_clock() override { return board_.wall_clock(); }
  bool plan_admitted(const wire::Plan& plan, Instant captured, bool done) override;

  Board& board_;
  Instant next_timer_;
  std::uint64_t frames_ = 0;
  std::uint32_t pins_ = 0;
  Tick silent_ticks_ = 0;
  wire::Network& network_;
  RobotOptions options_;
  const BootId boot_;
  const std::uint64_t seed_;
  io::Warn warn_;
  std::optional<Instant> early_capture_;  // The last before the start, which places the ticks.
  wire::Radio radio_;
  PastImages past_images_;
  Cameras cameras_;
  struct Still {
    Instant captured = Instant::min();
    std::string jpeg;
    jpeg::SharedRaw raw;
  } still_;  // The main camera's newest.
  FrameEncoder encoder_{options_.pixels};
  Recorder recorder_{options_.keep_image, options_.film, options_.keep_clip};
  std::optional<
      std::tuple<Epoch, wire::Motion, log::Hindrance::Reason, log::Hindrance::Reason, log::Reasons>>
      told_;
  Instant waits_since_ = kNever;  // For a plan.
  Tasks tasks_;
  std::pair<TaskId, std::uint64_t> told_head_;  // The current task and the cuts, as last told.
  bool shutting_down_ = false;
  bool syncing_done_ = false;
  // The ids and names of those for which a plan may still come.
  std::map<InstructionId, std::pair<TaskId, std::string>> recent_tasks_;
  std::optional<Answer> answer_;  // From the event that is under way.
  Instant quiet_until_ = Instant::min();
  robot::Whereabouts whereabouts_{options_.freeze};
  robot::Plight plight_{options_.on_incident};
  std::optional<robot::Robot> robot_;
  std::optional<robot::Obedience> obedience_;
};

}  // namespace leash::host
