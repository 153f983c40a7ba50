#include "ros/bridge.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "host/or_throw.h"

namespace leash::ros {
namespace {

constexpr Duration kReviewPeriod = 3s;
constexpr std::string_view kSilent =
    "nothing arrives; check the topic's name and type, domain_id and discovery";

WallTime stamp_of(const std_msgs_msg_dds__Header_& header) {
  return WallTime(std::chrono::seconds(header.stamp.sec) + Duration(header.stamp.nanosec / 1000));
}

// What stays the same for as long as a trouble does.
std::string without_figures(std::string sentence) {
  std::erase_if(sentence, [](char c) { return c == '-' || (c >= '0' && c <= '9'); });
  return sentence;
}

State state_of(const nav_msgs_msg_dds__Odometry_& odometry) {
  const auto& [position, turn] = odometry.pose.pose;
  const auto& [linear, angular] = odometry.twist.twist;
  const double yaw =
      std::atan2(2 * (turn.w * turn.z + turn.x * turn.y),
                 turn.w * turn.w + turn.x * turn.x - turn.y * turn.y - turn.z * turn.z);
  return {static_cast<float>(position.x), static_cast<float>(position.y), static_cast<float>(yaw),
          static_cast<float>(linear.x), static_cast<float>(angular.z)};
}

}  // namespace

Bridge::Bridge(io::Loop& loop, Config config, const host::Voice& voice)
    : loop_(loop),
      config_(std::move(config)),
      voice_(voice),
      image_clock_(loop.clock()),
      odometry_clock_(loop.clock()),
      stillness_({config_.ros.rest_m_s, config_.ros.rest_rad_s}, config_.robot.options.limits),
      image_health_{config_.ros.image, std::string(kSilent)},
      odometry_health_{config_.ros.odometry, std::string(kSilent)},
      command_health_{config_.ros.command},
      review_timer_(loop, [this] { review(); }),
      participant_(loop, config_.ros),
      base_(loop.clock(), participant_, config_.ros, config_.robot.options.limits.base_timeout),
      robot_(host::or_throw(host::DeployedRobot::open(loop, config_.robot, base_, voice))) {
  for (const std::string& topic : config_.ros.stops) {
    stop_healths_.push_back({topic, "the robot is held until this topic first says false"});
  }
  subscribe();
  review_timer_.set(loop.clock().now() + kReviewPeriod);
}

void Bridge::subscribe() {
  const Settings& settings = config_.ros;
  readers_.emplace_back(
      participant_, settings.image, sensor_msgs_msg_dds__CompressedImage__desc,
      Delivery::kBestEffort, [this](const void* message) {
        const auto& image = *static_cast<const sensor_msgs_msg_dds__CompressedImage_*>(message);
        std::string bytes(reinterpret_cast<const char*>(image.data._buffer), image.data._length);
        loop_.post([this, stamp = stamp_of(image.header), bytes = std::move(bytes)]() mutable {
          on_image(stamp, std::move(bytes));
        });
      });
  readers_.emplace_back(participant_, settings.odometry, nav_msgs_msg_dds__Odometry__desc,
                        Delivery::kBestEffort, [this](const void* message) {
                          const auto& odometry =
                              *static_cast<const nav_msgs_msg_dds__Odometry_*>(message);
                          loop_.post([this, stamp = stamp_of(odometry.header),
                                      state = state_of(odometry)] { on_odometry(stamp, state); });
                        });
  follow(settings.instruction, std_msgs_msg_dds__String__desc, [this](const void* message) {
    std::string text = static_cast<const std_msgs_msg_dds__String_*>(message)->data;
    loop_.post([this, text = std::move(text)]() mutable { on_instruction(std::move(text)); });
  });
  for (std::size_t i = 0; i < settings.stops.size(); ++i) {
    follow(settings.stops[i], std_msgs_msg_dds__Bool__desc, [this, i](const void* message) {
      // Straight to the tick thread, however busy the loop is.
      base_.set_stop(i, static_cast<const std_msgs_msg_dds__Bool_*>(message)->data);
      loop_.post([this, i] { stop_healths_[i].well = true; });
    });
  }
}

// For a topic whose last message is what counts. No one reader both hears every kind of publisher
// and gets all that it offers, so there is one of each, and a message may come three times.
void Bridge::follow(const std::string& topic, const dds_topic_descriptor_t& type,
                    const std::function<void(const void*)>& on_message) {
  for (const Delivery delivery : {Delivery::kBestEffort, Delivery::kReliable, Delivery::kLatched}) {
    readers_.emplace_back(participant_, topic, type, delivery, on_message);
  }
}

void Bridge::on_image(WallTime stamp, std::string image) {
  const std::optional<Instant> captured = image_clock_.convert(stamp);
  if (!captured) {
    image_health_.trouble = bad_stamp(stamp);
    return;
  }
  if (!image.starts_with("\xff\xd8")) {
    image_health_.trouble = "its images are not JPEG; set the publisher's format to jpeg";
    return;
  }
  image_health_.well = true;
  // Commands that nobody hears would ramp up unseen, and the base would then join in at speed.
  const std::optional<State> state = track_.at(*captured);
  if (!state || !base_.listens()) return;
  robot_->add_frame(*captured, std::move(image), {state->begin(), state->end()});
}

void Bridge::on_odometry(WallTime stamp, const State& state) {
  image_clock_.watch();
  const std::optional<Instant> measured = odometry_clock_.convert(stamp);
  if (!measured || *measured < loop_.clock().now() - kOdometryReach) {
    odometry_health_.trouble = bad_stamp(stamp);
    return;
  }
  const bool finite = std::ranges::all_of(state, [](float value) { return std::isfinite(value); });
  seen_at_rest_ = stillness_.add(*measured, {state[3], state[4]}) && finite;
  base_.set_odometry(*measured, seen_at_rest_);
  if (!finite) {
    odometry_health_.trouble = "its pose or twist is not a number";
    return;
  }
  odometry_health_.well = true;
  track_.add(*measured, state);
}

// ROS nodes often repeat themselves, and each new instruction ends the lease.
void Bridge::on_instruction(std::string text) {
  if (text == instruction_) return;
  instruction_ = std::move(text);
  robot_->set_instruction(instruction_);
}

std::string Bridge::bad_stamp(WallTime stamp) const {
  return fmt::format(
      "a header.stamp is {:.3f} s old by this computer's clock; stamps must be recent capture "
      "times on that clock, in order, without use_sim_time",
      to_seconds(loop_.clock().wall() - stamp));
}

void Bridge::review() {
  participant_.nudge();
  command_health_.well = base_.listens();
  command_health_.trouble =
      base_.wants_other_qos()
          ? "a subscriber asks for other QoS; make it volatile, with no deadline and the default "
            "liveliness"
          : fmt::format("no base subscribes to it as a {}; check command_type and command_topic",
                        config_.ros.stamped ? "TwistStamped" : "Twist");
  review(command_health_);
  for (Health& health : stop_healths_) review(health);
  if (odometry_health_.well && !seen_at_rest_ &&
      robot_->hindrance() == log::Hindrance::BASE_NOT_AT_REST) {
    odometry_health_.well = false;
    odometry_health_.trouble = stillness_.describe();
  }
  for (Health* health : {&image_health_, &odometry_health_}) {
    review(*health);
    *health = {health->topic, std::string(kSilent), false, health->reported};
  }
  review_timer_.set(loop_.clock().now() + kReviewPeriod);
}

void Bridge::review(Health& health) const {
  const std::string news = health.well ? "" : without_figures(health.trouble);
  if (std::exchange(health.reported, news) == news) return;
  if (health.well) {
    voice_.inform(health.topic + " works now");
  } else {
    voice_.warn(fmt::format("cannot drive for want of {}: {}", health.topic, health.trouble));
  }
}

}  // namespace leash::ros
