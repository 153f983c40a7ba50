// A robot whose camera, odometry, tasks, stops and motors are ROS 2 topics.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <string>

#include "bases/deployed_keeper.h"
#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/connection.h"
#include "ros/dispatch.h"
#include "ros/orders.h"
#include "ros/sensor_source.h"
#include "ros/stamp_clock.h"
#include "ros/stillness.h"
#include "ros/track.h"

namespace leash::ros {

// It works while its loop runs, and the loop must not run again once it is gone.
class Bridge {
 public:
  // Throws std::runtime_error if DDS, the socket or the log's folder cannot be opened.
  Bridge(io::Loop& loop, BridgeConfig config, const host::Voice& voice);
  ~Bridge();

  // Once the loop has stopped: sends the last command and statuses.
  void finish();

  [[nodiscard]] host::DeployedRobot& robot() { return robot_; }

 private:
  // What an operator is told of a topic that the robot cannot drive without.
  struct Health {
    std::string topic;
    // These two are the latest since the last review.
    std::string trouble =
        "nothing arrives; check the topic's name and type, domain_id and discovery";
    bool well = false;
    std::string reported;  // The kind of trouble that the operator knows of, if any.
  };

  struct Camera {
    Camera(std::string own_name, const io::Clock& time, std::string topic)
        : name(std::move(own_name)), clock(time), health{std::move(topic)} {}

    std::string name;  // Empty for the main one.
    SensorSource source;
    StampClock clock;
    Health health;
    std::atomic<int> waiting = 0;  // Its images that the loop has yet to take.
  };

  [[nodiscard]] const Session* session() const { return connection_.session(); }
  void on_open(Session& session);
  void subscribe_to_sensors(Participant& dds);
  void subscribe_to_orders(Session& session);
  void tell_status(const std::string& json);
  void tell_list_soon();
  void tell_list();
  // Whether a message of that publisher's may be used.
  bool is_alone(PublisherId id, SensorSource& source, StampClock& clock, Health& health);
  void on_image(Camera& camera, PublisherId from, WallTime stamp, Result<host::Picture> picture);
  void on_odometry(PublisherId from, WallTime stamp, const BaseState& state);
  std::unique_ptr<bases::DeployedKeeper> meet_keeper();
  void on_keepers_odometry(const bases::Reckoning& now);
  [[nodiscard]] bool base_listens() const;
  [[nodiscard]] std::string bad_stamp(const StampClock& clock, WallTime stamp) const;
  void review();
  void review(Health& health) const;

  io::Loop& loop_;
  const BridgeConfig config_;
  const host::Voice voice_;
  io::Warnings warnings_{voice_.warn};
  std::deque<Camera> cameras_;
  SensorSource odometry_source_;
  StampClock odometry_clock_;
  Stillness stillness_;
  bool seen_at_rest_ = false;
  Track track_;
  Health odometry_health_;
  Health command_health_;
  bool list_is_due_ = false;
  bool finished_ = false;
  io::Timer list_timer_;
  io::Timer review_timer_;
  std::unique_ptr<bases::DeployedKeeper> keeper_;
  Base base_;
  host::DeployedRobot robot_;
  Orders orders_;
  Dispatch dispatch_;
  Connection connection_;
};

double m_s_of(const SpeedLimit& limit, const guard::Limits& limits);

}  // namespace leash::ros
