#include "ros/bridge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/try.h"
#include "ros/image_format.h"

namespace leash::ros {
namespace {

constexpr Duration kReviewPeriod = 3s;
// A long route then costs one list, and not one for each task.
constexpr Duration kListDelay = 50ms;
constexpr Duration kLastStatusWait = 5s;
constexpr int kMostWaitingImages = 16;

// What stays the same for as long as a trouble does.
std::string without_figures(std::string sentence) {
  std::erase_if(sentence, [](char c) { return c == '-' || (c >= '0' && c <= '9'); });
  return sentence;
}

Result<host::Picture> picture_of(const CompressedImage& image) {
  std::string bytes(reinterpret_cast<const char*>(image.data._buffer), image.data._length);
  if (const auto fault = find_image_fault(image.format, bytes)) return fail("{}", *fault);
  return host::Picture{std::move(bytes)};
}

Result<host::Picture> picture_of(const RawImage& image) {
  const Pixels pixels(image.data._buffer, image.data._length, static_cast<int>(image.width),
                      static_cast<int>(image.height), TRY(find_pixel_format(image.encoding)),
                      image.step);
  // DDS is about to free these bytes. Taking them out of its sample saves a copy of megabytes.
  std::shared_ptr<void> owner;
  if (image.data._release)
    owner.reset(std::exchange(const_cast<RawImage&>(image).data, {})._buffer, dds_free);
  const jpeg::SharedRaw raw = TRY(jpeg::take_pixels(pixels, owner));
  TRY(check_no_spare_bytes(pixels));
  return host::Picture{{}, raw};
}

// A localiser says so with a quaternion that is no rotation, or with a huge variance.
bool is_lost(const Odometry& odometry) {
  constexpr double kMostVarianceM2 = 100;
  const auto& [x, y, z, w] = odometry.pose.pose.orientation;
  const auto& covariance = odometry.pose.covariance;
  const bool is_rotation = std::abs(x * x + y * y + z * z + w * w - 1) < 0.5;
  const bool is_sure = covariance[0] <= kMostVarianceM2 && covariance[7] <= kMostVarianceM2;
  return !is_rotation || !is_sure;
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

}  // namespace

double m_s_of(const SpeedLimit& limit, const guard::Limits& limits) {
  if (limit.speed_limit == 0) return HUGE_VAL;  // Nav2 writes no limit so.
  return limit.speed_limit * (limit.percentage ? limits.linear.max_per_s / 1e8 : 1);
}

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
      keeper_(meet_keeper()),
      base_(loop.clock(), config_, keeper_ ? &keeper_->base() : nullptr),
      robot_(loop, config_.robot, base_, voice),
      orders_(loop.clock(), config_.ros, base_, robot_, voice),
      dispatch_(
          robot_, orders_, [this](const std::string& json) { tell_status(json); },
          [this](const std::string& json) {
            if (session()) session()->answers.say(json);
          },
          [this] { tell_list_soon(); },
          [this](const std::string& sentence) { warnings_.say(loop_.clock().now(), sentence); }),
      connection_(loop, config_.ros, orders_, voice,
                  {std::bind_front(&Bridge::on_open, this), [this] { base_.set_writer(nullptr); },
                   [this] { base_.on_node(); }}) {
  cameras_.emplace_back("", loop.clock(), config_.ros.image);
  for (const auto& [name, topic] : config_.ros.views) {
    cameras_.emplace_back(name, loop.clock(), topic);
  }
  robot_.on_answer([this, &loop](const host::Answer& answer) {
    loop.post([this, answer] {
      dispatch_.on_answer(answer, loop_.clock().wall() - (loop_.clock().now() - answer.captured));
    });
  });
  robot_.on_tasks_change([this] { tell_list_soon(); });
  robot_.on_task_end([this, &loop](const TaskStatus& status) {
    loop.post([this, status] { dispatch_.on_task_end(status); });
  });
  if (!config_.ros.stamped && !keeper_) {
    voice_.warn(
        "a Twist has no stamp, so a base that is paused cannot tell that the commands it then gets "
        "are old; use command_type = \"TwistStamped\" if the base takes it");
  }
  connection_.start();
  review_timer_.set(loop.clock().now() + kReviewPeriod);
}

// The last command, which is zero, may still be waiting to leave, and so may the tasks' ends.
Bridge::~Bridge() { finish(); }

void Bridge::finish() {
  if (std::exchange(finished_, true)) return;
  base_.finish();
  dispatch_.catch_up();
  if (!dispatch_.tell_saved()) robot_.save_restraints();
  tell_list();
  if (session()) session()->status.flush(kLastStatusWait);
}

void Bridge::on_open(Session& session) {
  subscribe_to_sensors(session.best_effort);
  subscribe_to_orders(session);
  for (const std::string& json : dispatch_.recap()) session.status.say(json);
  tell_list();
  base_.set_writer(&session.commands);
}

void Bridge::subscribe_to_sensors(Participant& dds) {
  for (Camera& camera : cameras_) {
    const auto take_image = [this, &camera](const auto& image, Origin origin) {
      // While the loop is held up, raw images would soon fill the memory.
      if (camera.waiting == kMostWaitingImages) return;
      ++camera.waiting;
      loop_.post([this, &camera, from = origin.publisher, stamp = stamp_of(image.header),
                  picture = picture_of(image)]() mutable {
        --camera.waiting;
        on_image(camera, from, stamp, std::move(picture));
      });
    };
    if (config_.ros.is_raw(camera.health.topic)) {
      dds.read(camera.health.topic, kRawImage, QosLevel::kBestEffort, take_image);
    } else {
      dds.read(camera.health.topic, kCompressedImage, QosLevel::kBestEffort, take_image);
    }
  }
  if (config_.robot.vda5050) {
    const auto take_battery = [this](const BatteryState& battery, Origin) {
      constexpr int kCharging = 1;
      robot_.set_battery(100 * battery.percentage, battery.power_supply_status == kCharging);
    };
    dds.read(config_.ros.battery, kBatteryState, QosLevel::kBestEffort, take_battery);
  }
  if (config_.ros.odometry.empty()) return;
  const auto take_odometry = [this](const Odometry& odometry, Origin origin) {
    base_.hear_odometry(origin.alive_at(loop_.clock().now()));
    BaseState state = state_of(odometry);
    if (config_.robot.pose_on_map && is_lost(odometry)) std::fill_n(state.begin(), 3, NAN);
    loop_.post(std::bind_front(&Bridge::on_odometry, this, origin.publisher,
                               stamp_of(odometry.header), state));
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
    session.latched.read(topic, type, QosLevel::kLatched, on_message, on_presence);
  };
  const auto watch = [this](const std::string& topic) {
    return std::bind_front(&Orders::on_restrainer, &orders_, topic);
  };
  for (std::size_t i = 0; i < settings.stops.size(); ++i) {
    follow(
        settings.stops[i], kBool,
        [this, i](const Bool& stop, Origin origin) { orders_.on_stop(i, origin, stop.data); },
        [this, i](PublisherId id, QosLevel, bool there) { orders_.on_presence(i, id, there); });
  }
  follow(
      settings.speed_limit, kSpeedLimit,
      [this](const SpeedLimit& limit, Origin origin) {
        orders_.on_limit(origin, m_s_of(limit, config_.robot.options.limits));
      },
      watch(settings.speed_limit));
  follow(
      settings.hold, kBool,
      [this](const Bool& hold, Origin origin) { orders_.on_hold(origin, hold.data); },
      watch(settings.hold));
  follow(settings.radio, kString, [this](const String& radio, Origin) {
    loop_.post([this, json = std::string(radio.data)] { dispatch_.on_radio(json); });
  });
  follow(
      settings.model, kString,
      [this](const String& pin, Origin origin) {
        loop_.post(
            [this, origin, json = std::string(pin.data)] { dispatch_.on_model(origin, json); });
      },
      watch(settings.model));
  follow(
      settings.instruction, kString,
      [this](const String& instruction, Origin origin) {
        loop_.post([this, origin, text = std::string(instruction.data)] {
          dispatch_.on_instruction(origin, text);
        });
      },
      watch(settings.instruction));
  // Neither reader is given a latched publisher's history.
  const auto take_release = [this](const String& what, Origin origin) {
    orders_.on_release(origin, what.data);
  };
  session.reliable.read(settings.release, kString, QosLevel::kReliable, take_release);
  session.best_effort.read(settings.release, kString, QosLevel::kBestEffort, take_release);
  session.reliable.read(settings.mark, kString, QosLevel::kReliable,
                        [this](const String& note, Origin) { robot_.mark(note.data); });
  session.reliable.read(settings.help, kString, QosLevel::kReliable,
                        [this](const String& why, Origin) { robot_.ask_for_help(why.data); });
  // One reader takes each task once and in order. A latched one would run old routes at a restart.
  session.reliable.read(
      settings.task, kString, QosLevel::kReliable, [this](const String& task, Origin origin) {
        loop_.post(
            [this, origin, json = std::string(task.data)] { dispatch_.on_task(origin, json); });
      });
}

void Bridge::tell_status(const std::string& json) {
  if (session()) session()->status.say(json);
  tell_list_soon();
}

void Bridge::tell_list_soon() {
  if (!std::exchange(list_is_due_, true)) list_timer_.set(loop_.clock().now() + kListDelay);
}

void Bridge::tell_list() {
  list_is_due_ = false;
  if (!dispatch_.tell_saved() || robot_.tasks().any_awaits_log()) return tell_list_soon();
  if (session()) session()->list.say(dispatch_.list());
}

bool Bridge::is_alone(PublisherId id, SensorSource& source, StampClock& clock, Health& health) {
  using enum SensorSource::Verdict;
  const SensorSource::Verdict verdict = source.hear(loop_.clock().now(), id);
  if (verdict == kNew) clock.on_new_publisher();
  if (verdict == kNew || verdict == kAlone) return true;
  if (verdict == kShared) orders_.on_shared_sensor(health.topic);
  health.trouble = "two nodes publish on it; end one, or give it a topic of its own";
  return false;
}

void Bridge::on_image(Camera& camera, PublisherId from, WallTime stamp,
                      Result<host::Picture> picture) {
  if (!is_alone(from, camera.source, camera.clock, camera.health)) return;
  const std::optional<Instant> stamped = camera.clock.convert(stamp);
  if (!stamped || !picture) {
    camera.health.trouble = stamped ? picture.error().message : bad_stamp(camera.clock, stamp);
    return;
  }
  camera.health.well = true;
  const Instant captured = *stamped - config_.ros.image_stamp_lag;
  if (!camera.name.empty()) return robot_.add_view(camera.name, captured, *std::move(picture));
  const std::optional<BaseState> state = track_.at(captured);
  if (!state || !base_listens()) return;
  robot_.add_frame(captured, *std::move(picture), {state->begin(), state->end()});
}

void Bridge::on_odometry(PublisherId from, WallTime stamp, const BaseState& state) {
  for (Camera& camera : cameras_) camera.clock.watch();
  if (!is_alone(from, odometry_source_, odometry_clock_, odometry_health_)) return;
  const std::optional<Instant> measured = odometry_clock_.convert(stamp);
  if (!measured || *measured < loop_.clock().now() - kOdometryReach) {
    odometry_health_.trouble = bad_stamp(odometry_clock_, stamp);
    return;
  }
  const bool finite = std::ranges::all_of(state, [](float value) { return std::isfinite(value); });
  seen_at_rest_ = stillness_.add(*measured, {state[3], state[4]}) && finite;
  base_.set_odometry(*measured, {state[3], state[4]}, seen_at_rest_);
  if (!keeper_) robot_.add_odometry(*measured, state[3], state[4]);
  robot_.add_pose(*measured, state);
  if (!finite) {
    odometry_health_.trouble =
        "its pose or twist is not a number, or its source says that it is lost";
    return;
  }
  odometry_health_.well = true;
  track_.add(*measured, state);
}

std::unique_ptr<bases::DeployedKeeper> Bridge::meet_keeper() {
  if (!config_.keeper) return nullptr;
  return std::make_unique<bases::DeployedKeeper>(
      loop_, *config_.keeper, config_.robot.options.limits, voice_,
      std::bind_front(&Bridge::on_keepers_odometry, this));
}

void Bridge::on_keepers_odometry(const bases::Reckoning& now) {
  robot_.add_odometry(now.measured, now.linear_m_s, now.angular_rad_s);
  if (!config_.ros.odometry.empty()) return;
  for (Camera& camera : cameras_) camera.clock.watch();
  BaseState state{};
  std::ranges::copy(std::array{now.x_m, now.y_m, now.yaw_rad, now.linear_m_s, now.angular_rad_s},
                    state.begin());
  track_.add(now.measured, state);
  robot_.add_pose(now.measured, state);
}

bool Bridge::base_listens() const {
  if (connection_.wrong_timeout_s()) return false;
  return keeper_ || (session() && session()->commands.subscribers().current_count > 0);
}

std::string Bridge::bad_stamp(const StampClock& clock, WallTime stamp) const {
  if (clock.is_far_ahead()) {
    return "its stamps have been over 50 ms ahead of this computer's clock; set its node's clock, "
           "without use_sim_time, and start that node again";
  }
  return fmt::format(
      "a header.stamp is {:.3f} s old by this computer's clock; stamps must be recent capture "
      "times on that clock, in order, without use_sim_time",
      to_seconds(loop_.clock().wall() - stamp));
}

void Bridge::review() {
  command_health_.well = base_listens();
  command_health_.trouble =
      session() && session()->commands.has_met_other_qos()
          ? "a subscriber asks for other QoS; make it volatile, with no deadline and the default "
            "liveliness"
          : fmt::format("no base subscribes to it as a {}; check command_type and command_topic",
                        config_.ros.stamped ? "TwistStamped" : "Twist");
  if (const std::optional<double> timeout_s = connection_.wrong_timeout_s()) {
    command_health_.trouble = fmt::format(
        "{} has a cmd_vel_timeout of {:g} s, but cmd_vel_timeout_ms is {}, so it would not keep "
        "to deadlines; set its cmd_vel_timeout to {:g}, and start it again",
        config_.ros.controller(), *timeout_s, config_.ros.stamp_timeout / 1ms,
        to_seconds(config_.ros.stamp_timeout));
  }
  review(command_health_);
  orders_.report();
  if (odometry_health_.well && !seen_at_rest_ && !keeper_ &&
      robot_.hindrance() == log::Hindrance::BASE_NOT_AT_REST) {
    odometry_health_.well = false;
    odometry_health_.trouble = stillness_.describe();
  }
  for (Camera& camera : cameras_) review(camera.health);
  if (!config_.ros.odometry.empty()) review(odometry_health_);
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
