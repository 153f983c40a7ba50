#include "host/robot/robot_host.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <tuple>
#include <utility>

#include "host/entropy.h"
#include "host/robot/log_thread.h"
#include "host/robot/tick_thread.h"
#include "robot/robot.h"

namespace leash::host {
namespace {

constexpr Duration kFirstFrameWait = 200ms;
constexpr Duration kSilenceWorthAWord = 2s;

}  // namespace

class RobotHost::Control final : private robot::PilotPorts {
 public:
  Control(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
          RobotOptions options, Warn warn)
      : loop_(loop),
        network_(network),
        base_(base),
        options_(std::move(options)),
        warn_(std::move(warn)),
        past_images_(options_.past_frames),
        timer_(loop, [this] { on_timer(); }),
        doorbell_(loop, [this] { enter([](Instant, robot::Robot&) {}); }),
        log_(loop, disk, [this](const LogThread::Outcome& outcome) { on_log_done(outcome); }) {
    timer_.set(now() + kFirstFrameWait);
  }

  [[nodiscard]] BootId boot() const { return boot_; }

  // Every event reaches the logic through here, after the reports of all ticks so far.
  template <typename Event>
  void enter(const Event& event) {
    if (!robot_) start();
    for (guard::Report report; ticks_->take_report(report);) {
      robot_->pilot().on_report(now(), report);
      silent_ticks_ = report.command ? 0 : silent_ticks_ + 1;
      if (silent_ticks_ == kSilenceWorthAWord / kTickPeriod) {
        warn_("the motors get no commands until the base reports that it is at rest");
      }
    }
    event(now(), *robot_);
    timer_.set(robot_->next_timer());
    if (options_.on_status) tell_status();
    if (robot_->pilot().done()) loop_.stop();
  }

  FrameNumber add_frame(Instant captured, std::string jpeg, std::span<const float> state) {
    const FrameNumber number{++frames_};
    if (!robot_) {
      early_capture_ = captured;
      if (frames_ < robot::starting_frame(boot_)) return number;
    }
    bool was_sent = false;
    enter([&](Instant now, robot::Robot& robot) {
      const std::vector<std::string_view> past = past_images_.before(captured);
      const Result<bool> sent = robot.on_frame(now, {number, captured, jpeg, state, past});
      if (!sent) warn(sent.error().message);
      check_age(now - captured);
      was_sent = sent.value_or(false);
    });
    while (!sent_images_.empty() &&
           sent_images_.front().captured < now() - options_.limits.accept_within) {
      sent_images_.pop_front();
    }
    if (was_sent && options_.keep_image) sent_images_.push_back({number, captured, jpeg});
    past_images_.add(captured, std::move(jpeg));
    return number;
  }

  void set_instruction(std::string text) {
    if (text.size() > wire::kMaxInstructionBytes) {
      warn_(fmt::format("an instruction of {} bytes is over the limit of {}, so the robot parks",
                        text.size(), wire::kMaxInstructionBytes));
      text.clear();
    }
    if (!robot_) {
      first_instruction_ = std::move(text);
      return;
    }
    enter([&](Instant now, robot::Robot& robot) {
      robot.pilot().set_instruction(now, std::move(text));
    });
  }

 private:
  struct SentImage {
    FrameNumber number;
    Instant captured;
    std::string jpeg;
  };

  [[nodiscard]] Instant now() const { return loop_.clock().now(); }

  void start() {
    ticks_.emplace(loop_.clock(), options_.limits, early_capture_, base_, doorbell_);
    const robot::PilotSettings settings{.robot = options_.name,
                                        .boot = boot_,
                                        .limits = options_.limits,
                                        .grid = ticks_->grid(),
                                        .model_version = options_.model_version};
    robot::PilotPorts& ports = *this;
    robot_.emplace(now(), settings, options_.relays, ports, network_, entropy());
    if (!first_instruction_.empty()) robot_->pilot().set_instruction(now(), first_instruction_);
  }

  void on_timer() {
    enter([](Instant now, robot::Robot& robot) { robot.on_timer(now); });
  }

  void on_log_done(const LogThread::Outcome& outcome) {
    enter([&](Instant now, robot::Robot& robot) {
      robot.pilot().on_log_done(now, outcome.durable.has_value());
      robot.set_log_space(outcome.bytes_written, outcome.bytes_free);
    });
    if (!outcome.durable) {
      warn("the robot takes no plans while its log fails: " + outcome.durable.error().message);
    }
  }

  void tell_status() {
    const robot::Pilot& pilot = robot_->pilot();
    const Instant time = now();
    const RobotStatus status{pilot.epoch(), pilot.relay(), pilot.motion(time),
                             pilot.own_hindrance(time), ticks_->urgent()};
    const std::tuple news(status.epoch, status.motion, status.hindrance);
    if (std::exchange(told_, news) != news) options_.on_status(status);
  }

  // The Pilot drops such frames in silence, and a wrong clock would make it drop them all.
  void check_age(Duration age) {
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
  void warn(const std::string& sentence) {
    if (now() < quiet_until_) return;
    quiet_until_ = now() + 10s;
    warn_(sentence);
  }

  bool order(const guard::Order& order) override { return ticks_->order(order); }
  void append(log::Batch batch) override { log_.append(std::move(batch)); }
  WallTime wall_clock() override { return loop_.clock().wall(); }
  void plan_accepted(FrameNumber frame) override {
    const auto image = std::ranges::find(sent_images_, frame, &SentImage::number);
    if (image != sent_images_.end()) options_.keep_image(boot_, frame, std::move(image->jpeg));
  }

  io::Loop& loop_;
  wire::Network& network_;
  MotorBase& base_;
  const RobotOptions options_;
  Warn warn_;
  const BootId boot_{entropy()};
  std::uint64_t frames_ = 0;
  std::optional<Instant> early_capture_;  // The last before the start, which places the ticks.
  Tick silent_ticks_ = 0;
  PastImages past_images_;
  std::deque<SentImage> sent_images_;  // Those from which a plan may still come, oldest first.
  std::optional<std::tuple<Epoch, wire::Motion, log::Hindrance::Reason>> told_;
  std::string first_instruction_;
  Instant quiet_until_ = Instant::min();
  io::Timer timer_;
  Doorbell doorbell_;
  LogThread log_;
  std::optional<TickThread> ticks_;
  std::optional<robot::Robot> robot_;
};

RobotHost::RobotHost(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
                     RobotOptions options, Warn warn)
    : control_(std::make_unique<Control>(loop, network, disk, base, std::move(options),
                                         std::move(warn))) {}

RobotHost::~RobotHost() = default;

BootId RobotHost::boot() const { return control_->boot(); }

FrameNumber RobotHost::add_frame(Instant captured, std::string jpeg, std::span<const float> state) {
  return control_->add_frame(captured, std::move(jpeg), state);
}

void RobotHost::set_instruction(std::string text) { control_->set_instruction(std::move(text)); }

void RobotHost::shut_down() {
  control_->enter([](Instant now, robot::Robot& robot) { robot.pilot().shut_down(now); });
}

void RobotHost::on_link_up(Instant /*now*/, LinkId link, const wire::Identity& peer) {
  control_->enter([&](Instant now, robot::Robot& robot) { robot.on_link_up(now, link, peer); });
}

void RobotHost::on_link_down(Instant /*now*/, LinkId link) {
  control_->enter([&](Instant now, robot::Robot& robot) { robot.on_link_down(now, link); });
}

void RobotHost::on_datagram(Instant /*now*/, LinkId link, std::string_view datagram) {
  control_->enter(
      [&](Instant now, robot::Robot& robot) { robot.on_datagram(now, link, datagram); });
}

}  // namespace leash::host
