#include "host/robot/control.h"

#include <algorithm>
#include <utility>

namespace leash::host {
namespace {

constexpr Duration kFirstFrameWait = 200ms;
constexpr Duration kSilenceWorthAWord = 2s;

}  // namespace

Control::Control(Board& board, wire::Network& network, RobotOptions options, BootId boot,
                 std::uint64_t seed, Warn warn)
    : board_(board),
      next_timer_(board.now() + kFirstFrameWait),
      network_(network),
      options_(std::move(options)),
      boot_(boot),
      seed_(seed),
      warn_(std::move(warn)),
      past_images_(options_.past_frames) {}

// Every event reaches the logic through here, after the reports of all ticks so far.
template <typename Event>
void Control::enter(const Event& event) {
  if (!robot_) start();
  for (guard::Report report; board_.take_report(report);) {
    robot_->pilot().on_report(board_.now(), report);
    silent_ticks_ = report.command ? 0 : silent_ticks_ + 1;
    if (silent_ticks_ == kSilenceWorthAWord / kTickPeriod) {
      warn_("the motors get no commands until the base reports that it is at rest");
    }
  }
  event(board_.now(), *robot_);
  next_timer_ = robot_->next_timer();
  if (options_.on_status) tell_status(board_.now());
}

FrameNumber Control::add_frame(Instant captured, std::string_view jpeg,
                               std::span<const float> state) {
  const FrameNumber number{++frames_};
  if (!robot_) {
    early_capture_ = captured;
    if (frames_ < robot::starting_frame(boot_)) return number;
  }
  enter([&](Instant now, robot::Robot& robot) {
    const std::vector<std::string_view> past = past_images_.before(captured);
    const Result<bool> sent = robot.on_frame(now, {number, captured, jpeg, state, past});
    if (!sent) warn(sent.error().message);
    check_age(now - captured);
    if (!options_.keep_image) return;
    while (!sent_images_.empty() &&
           sent_images_.front().captured < now - options_.limits.accept_within) {
      sent_images_.pop_front();
    }
    if (sent.value_or(false)) sent_images_.push_back({number, captured, std::string(jpeg)});
  });
  if (options_.past_frames.count > 0) past_images_.add(captured, std::string(jpeg));
  return number;
}

void Control::set_task(Task task) {
  if (const Result<> set = tasks_.replace(std::move(task)); !set) {
    warn_(set.error().message + ", so the robot parks");
  }
  begin_task(false);
}

void Control::queue_task(Task task) {
  const bool parked = tasks_.current() == nullptr;
  if (const Result<> queued = tasks_.queue(std::move(task)); !queued) {
    return warn_(queued.error().message + ", so the route ends before this one");
  }
  if (parked) begin_task(false);
}

void Control::finish_task(TaskId id) {
  if (tasks_.finish(id)) begin_task(true);
}

void Control::begin_task(bool chained) {
  if (!robot_) return;
  enter([&](Instant now, robot::Robot& robot) {
    std::string text = tasks_.current() != nullptr ? tasks_.current()->instruction : "";
    if (chained) return robot.pilot().chain_instruction(now, std::move(text));
    robot.pilot().set_instruction(now, std::move(text));
  });
}

void Control::shut_down() {
  enter([](Instant now, robot::Robot& robot) { robot.pilot().shut_down(now); });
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
  const robot::PilotSettings settings{.robot = options_.name,
                                      .boot = boot_,
                                      .limits = options_.limits,
                                      .grid = board_.start_ticks(options_.limits, early_capture_),
                                      .model_version = options_.model_version};
  robot::PilotPorts& ports = *this;
  const Instant now = board_.now();
  robot_.emplace(now, settings, options_.relays, ports, network_, seed_);
  if (const Task* task = tasks_.current()) robot_->pilot().set_instruction(now, task->instruction);
}

void Control::tell_status(Instant now) {
  const robot::Pilot& pilot = robot_->pilot();
  const RobotStatus status{pilot.epoch(), pilot.relay(), pilot.motion(now),
                           pilot.own_hindrance(now), board_.real_time()};
  const std::tuple news(status.epoch, status.motion, status.hindrance);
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

void Control::plan_accepted(FrameNumber frame) {
  const auto image = std::ranges::find(sent_images_, frame, &SentImage::number);
  if (image != sent_images_.end()) options_.keep_image(boot_, frame, std::move(image->jpeg));
}

}  // namespace leash::host
