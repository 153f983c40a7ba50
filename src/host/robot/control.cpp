#include "host/robot/control.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/quotes.h"
#include "log/hindrance.h"

namespace leash::host {
namespace {

constexpr Duration kFirstFrameWait = 200ms;
constexpr Duration kSilenceWorthAWord = 2s;
constexpr Duration kWaitWorthAWord = 3s;
constexpr double kMostMbitS = 100'000;
constexpr double kLightest = 1e-9;  // Within a float, where 0 would ask for the key's whole weight.
constexpr double kHeaviest = 1e9;   // Over any key's weight, and within a float.

// Of a task that another has followed.
log::Instruction::Outcome outcome_of(TaskState state) {
  if (state == TaskState::kDone) return log::Instruction::DONE;
  if (state == TaskState::kCancelled) return log::Instruction::CANCELLED;
  if (state == TaskState::kDropped) return log::Instruction::DROPPED;
  return state == TaskState::kUnknown ? log::Instruction::UNSTATED : log::Instruction::INTERRUPTED;
}

}  // namespace

Control::Control(Board& board, wire::Network& network, RobotOptions options, BootId boot,
                 std::uint64_t seed, io::Warn warn)
    : board_(board),
      next_timer_(board.now() + kFirstFrameWait),
      network_(network),
      options_(std::move(options)),
      boot_(boot),
      seed_(seed),
      warn_(std::move(warn)),
      past_images_(options_.past_frames),
      cameras_(options_.cameras),
      tasks_([this](const TaskStatus& status) {
        if (status.state == TaskState::kRefused) warn_(status.reason);
        if (options_.on_task_end) options_.on_task_end(status);
      }) {}

// Every event reaches the logic through here, after the reports of all ticks so far.
template <typename Event>
void Control::enter(const Event& event) {
  if (!robot_) start();
  for (guard::Report report; board_.take_report(report);) {
    if (report.local_stop && options_.stop_reason) {
      robot_->pilot().set_stop_reason(options_.stop_reason(),
                                      options_.take_stops ? options_.take_stops() : 0);
    }
    if ((report.local_stop || report.speed_limit_um_s == 0) && options_.standing) {
      robot_->pilot().set_restraints(options_.standing(true));
    }
    robot_->pilot().on_report(board_.now(), report);
    whereabouts_.on_tick(robot_->pilot().settings().grid.start_of(report.tick + 1), report);
    plight_.on_report(report, robot_->pilot());
    recorder_.watch(board_.now(), robot_->pilot(), report);
    if (obedience_) {
      obedience_->on_report(report, report.local_stop && options_.stop_reason &&
                                        log::is_base_fault(options_.stop_reason()));
    }
    silent_ticks_ = report.command ? 0 : silent_ticks_ + 1;
    if (silent_ticks_ == kSilenceWorthAWord / kTickPeriod) {
      warn_("the motors get no commands until the base reports that it is at rest");
    }
  }
  for (robot::TimedStop stop; options_.take_timed_stop && options_.take_timed_stop(stop);) {
    robot_->pilot().on_timed_stop(board_.now(), stop);
  }
  if (options_.measured_m) robot_->set_measured(options_.measured_m());
  if (options_.archiving) robot_->set_archiving(options_.archiving());
  const std::optional<robot::Fix> fix = whereabouts_.fix(board_.now());
  robot_->set_fix(fix);
  if (options_.on_unseen) options_.on_unseen(whereabouts_.unseen_m());
  if (obedience_) obedience_->on_fix(board_.now(), fix);
  plight_.on_fix(fix);
  robot_->set_plea(board_.now(), plight_.review(board_.now(), obedience_ ? obedience_->taker() : "",
                                                robot_->onlookers().taker_heard()));
  event(board_.now(), *robot_);
  if (options_.save_freeze) save_freeze();
  if (options_.tracker != nullptr)
    options_.tracker->hand_over(board_.now(), robot_->pilot(), shutting_down_);
  pass_on_answer(board_.now());
  robot_->tell_of_orders();
  show_still(board_.now());
  if (syncing_done_ && (done() || !robot_->pilot().is_syncing_done())) {
    tasks_.settle_models_ends(!robot_->pilot().is_syncing_done());
    set_syncing_done(false);
  }
  next_timer_ = robot_->next_timer();
  if (obedience_ && obedience_->drives_outside_an_area()) {
    next_timer_ = std::min(next_timer_, board_.now() + kTickPeriod);
  }
  if (options_.on_status) tell_status(board_.now());
}

FrameNumber Control::add_frame(Instant captured, std::string_view jpeg,
                               std::span<const float> state, jpeg::SharedRaw raw) {
  add_image({}, captured, jpeg, state, std::move(raw));
  return FrameNumber{frames_};
}

void Control::add_view(std::string_view camera, Instant captured, std::string_view jpeg,
                       jpeg::SharedRaw raw) {
  if (camera.empty() || !cameras_.has(camera)) {
    return warn(fmt::format("dropped an image from {}, which is not among the config's `cameras`",
                            in_quotes(camera)));
  }
  add_image(camera, captured, jpeg, {}, std::move(raw));
}

// An image from the future, or one that comes again, gets no number and leaves no trace.
void Control::add_image(std::string_view camera, Instant captured, std::string_view jpeg,
                        std::span<const float> state, jpeg::SharedRaw raw) {
  const Instant now = board_.now();
  if (captured > now) return check_age(now - captured);
  if (camera.empty() && captured > still_.captured && jpeg.size() <= wire::kMaxImageBytes &&
      (options_.keeps_last_picture || (robot_ && robot_->onlookers().any(now)))) {
    still_.captured = captured;
    still_.jpeg = jpeg;
    still_.raw = raw;
  }
  auto frame = cameras_.add(now, camera, captured, jpeg, state, std::move(raw));
  if (!frame) return;
  if (!frame->raws.empty()) encode_if_wanted(now, *frame);
  take_frame(*frame);
}

// The first tells the relay how large frames are. With past frames, any may be sent later.
void Control::encode_if_wanted(Instant now, Cameras::Frame& frame) {
  if (robot_) encoder_.follow_radio(now, robot_->is_short_of_air());
  if (encoder_.last_bytes() == 0 || options_.past_frames.count > 0 ||
      (robot_ && robot_->is_asked_for(now, frame.captured))) {
    encoder_.encode(frame);
  }
}

void Control::take_frame(const Cameras::Frame& frame) {
  const FrameNumber number{++frames_};
  if (!robot_) {
    early_capture_ = frame.captured;
    if (frames_ < robot::starting_frame(boot_)) return;
  }
  bool is_history = false;
  enter([&](Instant now, robot::Robot& robot) {
    const std::vector<std::string_view> past = past_images_.before(frame.main_captured);
    const robot::CameraFrame whole{number,
                                   frame.captured,
                                   frame.image,
                                   frame.state,
                                   past,
                                   frame.views,
                                   frame.raws.empty() ? 0 : encoder_.last_bytes()};
    const Result<bool> sent = robot.on_frame(now, whole);
    if (!sent) warn(sent.error().message);
    check_age(now - frame.captured);
    const bool has_task = robot.pilot().instruction() != InstructionId{};
    if (options_.on_short_of_air && has_task && robot.is_short_of_air())
      options_.on_short_of_air(now);
    // An image that is too large must not take later frames over the limit with it.
    std::size_t past_bytes = 0;
    for (const std::string_view image : past) past_bytes += image.size();
    is_history = sent.has_value() || frame.image.size() <= 2 * past_bytes;
    if (!recorder_.is_on() || !sent) return;
    recorder_.on_frame(board_.now(), board_.wall_clock(), robot, whole, frame.raws, *sent);
  });
  if (is_history) past_images_.add(frame.main_captured, frame.image);
}

void Control::show_still(Instant now) {
  if (!robot_->wants_still(now, still_.captured)) return;
  if (still_.raw) still_.jpeg = encoder_.encode(*std::exchange(still_.raw, {}));
  robot_->send_still(now, still_.captured, still_.jpeg);
}

void Control::set_position(Instant measured, const std::optional<orders::Position>& position) {
  whereabouts_.on_position(board_.now(), measured, position);
}

// Each save costs syncs on the log's disk, and a slow localiser seems frozen at many stops.
void Control::save_freeze() {
  constexpr double kLeastWhileDrivingM = 1.5;
  constexpr double kRoomToGrow = 1.25;
  std::optional<robot::Freeze> freeze = whereabouts_.freeze();
  if (freeze == options_.freeze) return;
  if (freeze && !(obedience_ && obedience_->knows_an_area())) return;
  if (!whereabouts_.rests()) {
    const double saved_m = options_.freeze ? options_.freeze->radius_m : 0;
    // A short one stays saved, since a slow localiser would begin and end it again and again.
    if (!freeze && saved_m < 2 * kLeastWhileDrivingM) return;
    if (freeze && freeze->radius_m <= std::max(kLeastWhileDrivingM, saved_m)) return;
    if (freeze) freeze->radius_m *= kRoomToGrow;
  }
  options_.save_freeze(options_.freeze = freeze);
}

void Control::note_mark(std::string note) {
  enter([&](Instant now, robot::Robot& robot) { robot.pilot().note_mark(now, std::move(note)); });
}

void Control::follow_tasks() {
  if (robot_) enter([this](Instant now, robot::Robot&) { tell_pilot(now); });
}

void Control::set_pin(robot::Pin pin, std::uint32_t pins) {
  if (pin.version.empty()) pin.fallback.clear();
  options_.pin = std::move(pin);
  pins_ = std::max(pins_, pins);
  if (robot_) enter([this](Instant now, robot::Robot&) { tell_pin(now); });
}

void Control::on_untrusted_frame() {
  if (robot_)
    enter([](Instant now, robot::Robot& robot) { robot.pilot().on_untrusted_frame(now); });
}

void Control::tell_pin(Instant now) {
  const std::optional<robot::Pin> ordered = obedience_ ? obedience_->pin() : std::nullopt;
  robot_->pilot().set_pin(now, ordered.value_or(options_.pin), pins_);
}

void Control::set_radio(std::string_view cell, double mbit_s) {
  if (cell.size() > wire::kMaxNameBytes || !(mbit_s >= 0 && mbit_s <= kMostMbitS)) {
    return warn(
        fmt::format("a radio was ignored: its cell's name may have up to {} bytes, and its rate "
                    "must be 0 to {} Mbit/s",
                    wire::kMaxNameBytes, kMostMbitS));
  }
  const auto kbit_s = static_cast<std::uint32_t>(1e3 * mbit_s);
  if (cell == radio_.cell() && kbit_s == radio_.kbit_s()) return;
  radio_.set_cell(cell.data(), cell.size());
  radio_.set_kbit_s(kbit_s);
  if (robot_) enter([this](Instant now, robot::Robot& robot) { robot.set_radio(now, radio_); });
}

void Control::tell_pilot(Instant now) {
  if (shutting_down_) return;
  robot::Pilot& pilot = robot_->pilot();
  const Tasks::Head head = tasks_.head();
  const Task parked;
  const Task& task = head.task ? *head.task : parked;
  if (const auto told = std::exchange(told_head_, {task.id, head.cuts}); told != told_head_) {
    const TaskState state = tasks_.status(told.first).state;
    pilot.note_outcome(told.first == task.id ? log::Instruction::GOES_ON : outcome_of(state));
    if (state == TaskState::kDone) plight_.on_task_done();
    pilot.name_next_instruction(task.name);
    if (told.second == head.cuts) {
      pilot.chain_instruction(now, task.instruction, task.goal_image);
    } else {
      pilot.set_instruction(now, task.instruction, task.goal_image);
    }
  }
  if (!recent_tasks_.contains(pilot.instruction())) {
    if (pilot.chained() == 0) recent_tasks_.clear();
    if (recent_tasks_.size() > Tasks::kMaxQueued) recent_tasks_.erase(recent_tasks_.begin());
    recent_tasks_[pilot.instruction()] = {task.id, task.name};
  }
  const double weight = task.priority > 0 ? task.priority : options_.priority;
  pilot.set_priority(now,
                     weight > 0 ? static_cast<float>(std::clamp(weight, kLightest, kHeaviest)) : 0);
}

void Control::pass_on_answer(Instant now) {
  if (!answer_) return;
  Answer answer = *std::exchange(answer_, std::nullopt);
  if (answer.done) tell_pilot(now);
  if (options_.on_answer) options_.on_answer(std::move(answer));
}

void Control::set_syncing_done(bool syncing) {
  if (std::exchange(syncing_done_, syncing) != syncing && options_.on_syncing_done) {
    options_.on_syncing_done(syncing);
  }
}

void Control::shut_down() {
  enter([this](Instant now, robot::Robot& robot) {
    if (std::exchange(shutting_down_, true)) return;
    std::vector<std::string_view> names;
    const Tasks::List unfinished = tasks_.close();
    for (const auto& task : unfinished) {
      names.emplace_back(task->name.empty() ? task->instruction : task->name);
    }
    robot.shut_down(now, names);
  });
}

void Control::on_doorbell() {
  enter([](Instant, robot::Robot&) {});
}

void Control::on_log_done(const LogLoop::Outcome& outcome) {
  enter([&](Instant now, robot::Robot& robot) {
    robot.pilot().on_log_done(now, outcome.durable.has_value());
    robot.set_log_space(outcome.bytes_written, outcome.bytes_free);
  });
  if (!outcome.durable) {
    warn("the robot takes no plans while its log fails: " + outcome.durable.error().message);
  }
}

void Control::on_log_space(const LogLoop::Outcome& outcome) {
  if (robot_) robot_->set_log_space(outcome.bytes_written, outcome.bytes_free);
}

void Control::on_link_up(Instant /*now*/, LinkId link, const wire::Identity& peer) {
  enter([&](Instant now, robot::Robot& robot) { robot.on_link_up(now, link, peer); });
}

void Control::on_link_down(Instant /*now*/, LinkId link) {
  enter([&](Instant now, robot::Robot& robot) { robot.on_link_down(now, link); });
}

void Control::on_datagram(Instant /*now*/, LinkId link, std::string_view datagram) {
  enter([&](Instant now, robot::Robot& robot) { robot.on_datagram(now, link, datagram); });
}

void Control::on_timer(Instant /*now*/) {
  enter([](Instant now, robot::Robot& robot) { robot.on_timer(now); });
}

void Control::start() {
  const robot::PilotSettings settings{
      .robot = options_.name,
      .boot = boot_,
      .limits = options_.limits,
      .grid = board_.start_ticks(options_.limits, early_capture_, tasks_.cuts()),
      .declared = options_.declared};
  robot::PilotPorts& ports = *this;
  const Instant now = board_.now();
  robot_.emplace(now, settings, options_.relays, ports, network_, seed_);
  robot_->set_radio(now, radio_);
  tell_pin(now);
  if (options_.orders.restrain) {
    robot_->obey(
        obedience_.emplace(std::move(options_.orders), robot_->pilot(), [this](Instant at) {
          if (options_.add_pin) pins_ = options_.add_pin();
          tell_pin(at);
          tell_pilot(at);
        }));
    obedience_->begin(now);
  }
  tell_pilot(now);
}

void Control::tell_status(Instant now) {
  const robot::Pilot& pilot = robot_->pilot();
  const log::Hindrance::Reason hindrance = pilot.own_hindrance(now);
  std::string note = options_.inherited ? options_.inherited() : "";
  if (hindrance == log::Hindrance::CAMERA_SILENT && pilot.motion(now) == wire::HALTED) {
    const std::string behind = cameras_.name_those_behind(now - options_.limits.accept_within);
    if (!behind.empty()) note = note.empty() ? behind : behind + "; " + note;
  }
  robot_->set_note(shutting_down_ ? "" : note);
  if (options_.standing) robot_->set_restraints(options_.standing(false));
  RobotStatus status{pilot.epoch(), pilot.relay(), pilot.motion(now), hindrance, note};
  waits_since_ = status.motion == wire::WAITING ? std::min(waits_since_, now) : kNever;
  if (waits_since_ < now - kWaitWorthAWord) status.relay_cause = pilot.logged_hindrance();
  status.hindrances = pilot.own_hindrances(now);
  const std::tuple news(status.epoch, status.motion, status.hindrance, status.relay_cause,
                        status.hindrances);
  if (std::exchange(told_, news) != news) options_.on_status(status);
}

// The Pilot drops such frames in silence, and a wrong clock would make it drop them all.
void Control::check_age(Duration age) {
  if (age < 0ms) {
    warn(fmt::format("dropped a frame captured {:.3f} s in the future; check the camera's clock",
                     -to_seconds(age)));
  } else if (age > options_.limits.accept_within) {
    warn(
        fmt::format("dropped a frame that was already {:.3f} s old; check the camera's delay "
                    "and its clock",
                    to_seconds(age)));
  }
}

// For troubles that recur many times a second.
void Control::warn(const std::string& sentence) {
  if (board_.now() < quiet_until_) return;
  quiet_until_ = board_.now() + 10s;
  warn_(sentence);
}

bool Control::order(const guard::Order& order) {
  guard::Order stamped = order;
  stamped.cuts = told_head_.second;
  return board_.order(stamped);
}

bool Control::plan_admitted(const wire::Plan& plan, Instant captured, bool done) {
  recorder_.on_admitted(plan.frame().number());
  if (!plan.person().empty()) return true;
  const auto task = recent_tasks_.find(InstructionId{plan.frame().instruction()});
  if (task == recent_tasks_.end() || (!done && !options_.on_answer)) return true;
  if (done) set_syncing_done(true);
  Answer& answer = answer_.emplace(Answer{task->second.first,
                                          captured,
                                          plan.model_version().name(),
                                          {},
                                          done && tasks_.finish_by_model(task->second.first),
                                          task->second.second});
  for (const wire::NamedValue& named : plan.named()) answer.values[named.name()] = named.value();
  return !done || tasks_.head().task != nullptr;
}

}  // namespace leash::host
