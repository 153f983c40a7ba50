// A robot whose camera, odometry, tasks, stops and motors are ROS 2 topics.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>

#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/dispatch.h"
#include "ros/introducer.h"
#include "ros/stamp_clock.h"
#include "ros/stillness.h"
#include "ros/stops.h"
#include "ros/track.h"

namespace leash::ros {

// It works while its loop runs, and the loop must not run again once it is gone.
class Bridge {
 public:
  // Throws std::runtime_error if DDS, the socket or the log's folder cannot be opened.
  Bridge(io::Loop& loop, BridgeConfig config, const host::Voice& voice);
  ~Bridge();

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
    std::string name;  // Empty for the main one.
    StampClock clock;
    Health health;
  };

  // It is tied to the computer's present addresses.
  struct Session {
    Session(const Settings& settings, std::optional<std::uint16_t> introducer);

    Participant participant;
    const TopicWriter commands, status, list, answers;
  };

  // A latched subscriber that comes late is given this many statuses.
  static constexpr int kStatusDepth = 256;

  void open();
  void close();
  void follow_addresses();
  void subscribe_to_sensors(Participant& dds);
  void subscribe_to_orders(Participant& dds);
  void tell_status(const std::string& json);
  void tell_list();
  void on_image(Camera& camera, WallTime stamp, const std::string& format, std::string image);
  void on_odometry(WallTime stamp, const BaseState& state);
  [[nodiscard]] bool base_listens() const;
  [[nodiscard]] std::string bad_stamp(WallTime stamp) const;
  void review();
  void review(Health& health) const;

  io::Loop& loop_;
  const BridgeConfig config_;
  const host::Voice voice_;
  io::Warnings warnings_{voice_.warn};
  std::deque<Camera> cameras_;
  StampClock odometry_clock_;
  Stillness stillness_;
  bool seen_at_rest_ = false;
  Track track_;
  Health odometry_health_;
  Health command_health_;
  std::map<std::string_view, RepeatFilter> repeats_;  // By kind of order.
  // For the next session to say again.
  boost::circular_buffer<std::string> statuses_{kStatusDepth};
  bool list_is_due_ = false;
  io::Timer list_timer_;
  io::Timer review_timer_;
  io::Timer address_timer_;
  std::optional<Introducer> introducer_;
  Base base_;
  host::DeployedRobot robot_;
  Stops stops_;
  Dispatch dispatch_;
  std::vector<in_addr_t> addresses_;  // As the session found them.
  std::optional<Session> session_;
};

}  // namespace leash::ros
