#include "ros/bridge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "ros/image_format.h"

namespace leash::ros {
namespace {

constexpr Duration kReviewPeriod = 3s;
constexpr Duration kAddressPeriod = 1s;
// A long route then costs one list, and not one for each task.
constexpr Duration kListDelay = 50ms;
constexpr Duration kLastStatusWait = 5s;
constexpr Duration kWatchPeriod = 50ms;
constexpr Duration kLeastStepBack = 10ms;
constexpr Duration kTimeToBrake = 500ms;

WallTime stamp_of(const std_msgs_msg_dds__Header_& header) {
  return WallTime(std::chrono::seconds(header.stamp.sec) + Duration(header.stamp.nanosec / 1000));
}

// What stays the same for as long as a trouble does.
std::string without_figures(std::string sentence) {
  std::erase_if(sentence, [](char c) { return c == '-' || (c >= '0' && c <= '9'); });
  return sentence;
}

BaseState state_of(const Odometry& odometry) {
  const auto& [position, turn] = odometry.pose.pose;
  const auto& [linear, angular] = odometry.twist.twist;
  const double yaw =
      std::atan2(2 * (turn.w * turn.z + turn.x * turn.y),
                 turn.w * turn.w + turn.x * turn.x - turn.y * turn.y - turn.z * turn.z);
  return {static_cast<float>(position.x), static_cast<float>(position.y), static_cast<float>(yaw),
          static_cast<float>(linear.x), static_cast<float>(angular.z)};
}

double m_s_of(const SpeedLimit& limit, const guard::Limits& limits) {
  if (limit.speed_limit == 0) return HUGE_VAL;  // Nav2 writes no limit so.
  return limit.speed_limit * (limit.percentage ? limits.linear.max_per_s / 1e8 : 1);
}

}  // namespace

Bridge::Session::Session(Bridge& bridge)
    : reliable(bridge.loop_.clock(), bridge.config_.ros, bridge.options_for(0)),
      best_effort(bridge.loop_.clock(), bridge.config_.ros, bridge.options_for(1)),
      commands(reliable.open_writer(bridge.config_.ros.command,
                                    bridge.config_.ros.stamped ? kTwistStamped : kTwist,
                                    {.lifespan = guard::kCommandLife})),
      // All of a route may end at once.
      status(reliable.open_writer(
          bridge.config_.ros.task_status, kString,
          {QosLevel::kLatched, host::Tasks::kEndsRemembered, Dispatch::kStatusesKept})),
      list(reliable.open_writer(bridge.config_.ros.task_list, kString, {QosLevel::kLatched})),
      answers(reliable.open_writer(bridge.config_.ros.answer, kString, {.depth = 16})) {}

Bridge::Bridge(io::Loop& loop, BridgeConfig config, const host::Voice& voice)
    : loop_(loop),
      config_(std::move(config)),
      voice_(voice),
      odometry_clock_(loop.clock()),
      stillness_({config_.ros.rest_m_s, config_.ros.rest_rad_s}, config_.robot.options.limits),
      odometry_health_{config_.ros.odometry},
      command_health_{config_.ros.command},
      list_timer_(loop, [this] { tell_list(); }),
      review_timer_(loop, [this] { review(); }),
      address_timer_(loop, [this] { follow_addresses(); }),
      watch_timer_(loop, [this] { watch(); }),
      restart_timer_(loop, [this] { restart(); }),
      base_(loop.clock(), config_),
      robot_(loop, config_.robot, base_, voice),
      orders_(loop.clock(), config_.ros, base_, robot_, voice),
      dispatch_(
          robot_, orders_, [this](const std::string& json) { tell_status(json); },
          [this](const std::string& json) {
            if (session_) session_->answers.say(json);
          },
          [this](const std::string& sentence) { warnings_.say(loop_.clock().now(), sentence); }) {
  cameras_.push_back({"", StampClock(loop.clock()), {config_.ros.image}});
  for (const auto& [name, topic] : config_.ros.views) {
    cameras_.push_back({name, StampClock(loop.clock()), {topic}});
  }
  robot_.on_answer([this, &loop](const host::Answer& answer) {
    loop.post([this, answer] {
      dispatch_.on_answer(answer, loop_.clock().wall() - (loop_.clock().now() - answer.captured));
    });
  });
  robot_.on_task_end([this, &loop](const TaskStatus& status) {
    loop.post([this, status] { dispatch_.on_task_end(status); });
  });
  if (config_.ros.discovery != Discovery::kSubnet) {
    introducers_.emplace_back(loop, config_.ros);
    introducers_.emplace_back(loop, config_.ros);
  }
  open();
  watch();
  review_timer_.set(loop.clock().now() + kReviewPeriod);
  if (config_.ros.discovery != Discovery::kLoopback) {
    address_timer_.set(loop.clock().now() + kAddressPeriod);
  }
}

// The last command, which is zero, may still be waiting to leave, and so may the tasks' ends.
Bridge::~Bridge() {
  base_.finish();
  dispatch_.catch_up();
  tell_list();
  if (session_) session_->status.flush(kLastStatusWait);
}

Participant::Options Bridge::options_for(std::uint32_t instance) {
  const auto on_return = [this] {
    orders_.go_deaf();
    loop_.post([this] { start_again("a node is back after a long silence"); });
  };
  return {instance,
          introducers_.empty() ? std::nullopt : std::optional(introducers_[instance].port()),
          on_return};
}

void Bridge::open() {
  addresses_ = network_addresses();
  Session& session = session_.emplace(*this);
  subscribe_to_sensors(session.best_effort);
  subscribe_to_orders(session);
  for (const std::string& json : dispatch_.recap()) session.status.say(json);
  tell_list();
  base_.set_writer(&session.commands);
  orders_.listen();
}

void Bridge::close() {
  base_.set_writer(nullptr);
  session_.reset();
  orders_.forget_publishers();
}

void Bridge::watch() {
  const io::Clock& clock = loop_.clock();
  orders_.review();
  const Duration lead = clock.wall().time_since_epoch() - clock.now().time_since_epoch();
  wall_lead_ = std::max(wall_lead_, lead);
  if (session_ && lead < wall_lead_ - kLeastStepBack) {
    wall_lead_ = lead;
    session_->reliable.nudge();
    session_->best_effort.nudge();
  }
  watch_timer_.set(clock.now() + kWatchPeriod);
}

// Cyclone reads the addresses once. With one that has gone, or none, a node that starts later
// cannot reach the bridge, and that node may bring a stop.
void Bridge::follow_addresses() {
  const std::vector<in_addr_t> addresses = network_addresses();
  // Nodes on this computer reach it at any of its addresses, so one more changes nothing for them.
  const bool any_will_do = config_.ros.discovery == Discovery::kLocalhost && !addresses_.empty();
  if (any_will_do ? !std::ranges::includes(addresses, addresses_) : addresses != addresses_) {
    start_again("the network's addresses have changed");
  }
  address_timer_.set(loop_.clock().now() + kAddressPeriod);
}

void Bridge::start_again(const std::string& why) {
  if (std::exchange(restart_is_due_, true)) return;
  voice_.inform(why + ", so DDS starts again");
  orders_.go_deaf();
  restart_timer_.set(loop_.clock().now() + kTimeToBrake);
}

void Bridge::restart() {
  close();
  try {
    open();
    restart_is_due_ = false;
  } catch (const std::runtime_error& error) {
    warnings_.say(loop_.clock().now(), error.what());
    close();
    restart_timer_.set(loop_.clock().now() + kAddressPeriod);
  }
}

void Bridge::subscribe_to_sensors(Participant& dds) {
  for (Camera& camera : cameras_) {
    const auto take_image = [this, &camera](const CompressedImage& image, Origin) {
      std::string bytes(reinterpret_cast<const char*>(image.data._buffer), image.data._length);
      loop_.post([this, &camera, stamp = stamp_of(image.header), format = std::string(image.format),
                  bytes = std::move(bytes)]() mutable {
        on_image(camera, stamp, format, std::move(bytes));
      });
    };
    dds.read(camera.health.topic, kCompressedImage, QosLevel::kBestEffort, take_image);
  }
  const auto take_odometry = [this](const Odometry& odometry, Origin) {
    loop_.post(
        std::bind_front(&Bridge::on_odometry, this, stamp_of(odometry.header), state_of(odometry)));
  };
  dds.read(config_.ros.odometry, kOdometry, QosLevel::kBestEffort, take_odometry);
}

// Stops, holds and speed limits go straight to the tick thread, however busy the loop is.
void Bridge::subscribe_to_orders(Session& session) {
  const Settings& settings = config_.ros;
  // No one reader both hears every kind of publisher and gets all that it offers, so there is one
  // of each, and a message may come three times.
  const auto follow = [&](const std::string& topic, auto type, auto on_message,
                          const Participant::OnPresence& on_presence = {}) {
    session.best_effort.read(topic, type, QosLevel::kBestEffort, on_message, on_presence);
    session.reliable.read(topic, type, QosLevel::kReliable, on_message, on_presence);
    session.reliable.read(topic, type, QosLevel::kLatched, on_message);
  };
  for (std::size_t i = 0; i < settings.stops.size(); ++i) {
    follow(
        settings.stops[i], kBool,
        [this, i](const Bool& stop, Origin origin) { orders_.on_stop(i, origin, stop.data); },
        std::bind_front(&Orders::on_presence, &orders_, i));
  }
  follow(settings.speed_limit, kSpeedLimit, [this](const SpeedLimit& limit, Origin origin) {
    orders_.on_limit(origin, m_s_of(limit, config_.robot.options.limits));
  });
  follow(settings.hold, kBool,
         [this](const Bool& hold, Origin origin) { orders_.on_hold(origin, hold.data); });
  follow(settings.model, kString, [this](const String& pin, Origin origin) {
    loop_.post([this, origin, json = std::string(pin.data)] { dispatch_.on_model(origin, json); });
  });
  follow(settings.instruction, kString, [this](const String& instruction, Origin origin) {
    loop_.post([this, origin, text = std::string(instruction.data)] {
      dispatch_.on_instruction(origin, text);
    });
  });
  // Its one reader is volatile, so it is never given a latched publisher's history.
  session.reliable.read(settings.release, kString, QosLevel::kReliable,
                        [this](const String& what, Origin origin) {
                          orders_.on_release(origin.publisher, what.data);
                        });
  // One reader takes each task once and in order. A latched one would run old routes at a restart.
  session.reliable.read(
      settings.task, kString, QosLevel::kReliable, [this](const String& task, Origin) {
        loop_.post([this, json = std::string(task.data)] { dispatch_.on_task(json); });
      });
}

void Bridge::tell_status(const std::string& json) {
  if (session_) session_->status.say(json);
  if (!std::exchange(list_is_due_, true)) list_timer_.set(loop_.clock().now() + kListDelay);
}

void Bridge::tell_list() {
  list_is_due_ = false;
  if (session_) session_->list.say(dispatch_.list());
}

void Bridge::on_image(Camera& camera, WallTime stamp, const std::string& format,
                      std::string image) {
  const std::optional<Instant> stamped = camera.clock.convert(stamp);
  if (auto fault = stamped ? find_image_fault(format, image) : bad_stamp(stamp)) {
    camera.health.trouble = *std::move(fault);
    return;
  }
  camera.health.well = true;
  const Instant captured = *stamped - config_.ros.image_stamp_lag;
  if (!camera.name.empty()) return robot_.add_view(camera.name, captured, std::move(image));
  const std::optional<BaseState> state = track_.at(captured);
  if (!state || !base_listens()) return;
  robot_.add_frame(captured, std::move(image), {state->begin(), state->end()});
}

void Bridge::on_odometry(WallTime stamp, const BaseState& state) {
  for (Camera& camera : cameras_) camera.clock.watch();
  const std::optional<Instant> measured = odometry_clock_.convert(stamp);
  if (!measured || *measured < loop_.clock().now() - kOdometryReach) {
    odometry_health_.trouble = bad_stamp(stamp);
    return;
  }
  const bool finite = std::ranges::all_of(state, [](float value) { return std::isfinite(value); });
  seen_at_rest_ = stillness_.add(*measured, {state[3], state[4]}) && finite;
  base_.set_odometry(*measured, {state[3], state[4]}, seen_at_rest_);
  robot_.base().add_odometry(*measured, state[3], state[4]);
  if (!finite) {
    odometry_health_.trouble = "its pose or twist is not a number";
    return;
  }
  odometry_health_.well = true;
  track_.add(*measured, state);
}

bool Bridge::base_listens() const {
  return session_ && session_->commands.subscribers().current_count > 0;
}

std::string Bridge::bad_stamp(WallTime stamp) const {
  return fmt::format(
      "a header.stamp is {:.3f} s old by this computer's clock; stamps must be recent capture "
      "times on that clock, in order, without use_sim_time",
      to_seconds(loop_.clock().wall() - stamp));
}

void Bridge::review() {
  for (std::size_t i = 0; session_ && i < config_.ros.stops.size(); ++i) {
    // Cyclone takes note that a lapsed lease is renewed only when it gets a message.
    if (orders_.awaits_lease(i)) session_->reliable.ask_again(config_.ros.stops[i]);
  }
  command_health_.well = base_listens();
  command_health_.trouble =
      session_ && session_->commands.has_met_other_qos()
          ? "a subscriber asks for other QoS; make it volatile, with no deadline and the default "
            "liveliness"
          : fmt::format("no base subscribes to it as a {}; check command_type and command_topic",
                        config_.ros.stamped ? "TwistStamped" : "Twist");
  review(command_health_);
  orders_.report();
  if (odometry_health_.well && !seen_at_rest_ &&
      robot_.hindrance() == log::Hindrance::BASE_NOT_AT_REST) {
    odometry_health_.well = false;
    odometry_health_.trouble = stillness_.describe();
  }
  for (Camera& camera : cameras_) review(camera.health);
  review(odometry_health_);
  review_timer_.set(loop_.clock().now() + kReviewPeriod);
}

void Bridge::review(Health& health) const {
  const std::string news = health.well ? "" : without_figures(health.trouble);
  const Health was = std::exchange(health, {.topic = health.topic, .reported = news});
  if (was.reported == news) return;
  if (was.well) return voice_.inform(was.topic + " works now");
  voice_.warn(fmt::format("cannot drive for want of {}: {}", was.topic, was.trouble));
}

}  // namespace leash::ros
