// A robot whose camera, odometry, instructions, stops and motors are ROS 2 topics.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/dds.h"
#include "ros/stamp_clock.h"
#include "ros/stillness.h"
#include "ros/track.h"

namespace leash::ros {

// It works while its loop runs, and the loop must not run again once it is gone.
class Bridge {
 public:
  // Throws std::runtime_error if DDS, the socket or the log's folder cannot be opened.
  Bridge(io::Loop& loop, Config config, const host::Voice& voice);

  [[nodiscard]] host::DeployedRobot& robot() { return *robot_; }

 private:
  // What an operator is told of a topic that the robot cannot drive without.
  struct Health {
    std::string topic;
    std::string trouble;   // The latest.
    bool well = false;     // Since the last review.
    std::string reported;  // The kind of trouble that the operator knows of, if any.
  };

  void subscribe();
  void follow(const std::string& topic, const dds_topic_descriptor_t& type,
              const std::function<void(const void*)>& on_message);
  void on_image(WallTime stamp, std::string image);
  void on_odometry(WallTime stamp, const State& state);
  void on_instruction(std::string text);
  [[nodiscard]] std::string bad_stamp(WallTime stamp) const;
  void review();
  void review(Health& health) const;

  io::Loop& loop_;
  const Config config_;
  const host::Voice voice_;
  StampClock image_clock_;
  StampClock odometry_clock_;
  Stillness stillness_;
  bool seen_at_rest_ = false;
  Track track_;
  std::string instruction_;
  Health image_health_;
  Health odometry_health_;
  Health command_health_;
  std::vector<Health> stop_healths_;
  io::Timer review_timer_;
  Participant participant_;
  Base base_;
  std::unique_ptr<host::DeployedRobot> robot_;
  std::deque<Reader> readers_;
};

}  // namespace leash::ros
