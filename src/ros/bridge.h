// A robot whose camera, odometry, instructions, stops and motors are ROS 2 topics.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/copies.h"
#include "ros/dds.h"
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
  Bridge(io::Loop& loop, Config config, const host::Voice& voice);
  ~Bridge();

  [[nodiscard]] host::DeployedRobot& robot() { return *robot_; }

 private:
  // What an operator is told of a topic that the robot cannot drive without.
  struct Health {
    std::string topic;
    std::string trouble;   // The latest.
    bool well = false;     // Since the last review.
    std::string reported;  // The kind of trouble that the operator knows of, if any.
  };

  // All that is tied to the computer's present addresses.
  struct Session {
    Session(const Settings& settings, std::optional<std::uint16_t> introducer);

    Participant participant;
    Writer commands;
    std::deque<Reader> readers;
  };

  void open();
  void close();
  void follow_addresses();
  void subscribe();
  void follow(const std::string& topic, const dds_topic_descriptor_t& type,
              const Reader::OnMessage& on_message, const Reader::OnPresence& on_presence = {});
  void on_image(WallTime stamp, const std::string& format, std::string image);
  void on_odometry(WallTime stamp, const State& state);
  void on_instruction(Origin origin, std::string text);
  void review_stops();
  [[nodiscard]] bool base_listens() const;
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
  Copies instruction_copies_;
  io::Timer review_timer_;
  io::Timer address_timer_;
  std::optional<Introducer> introducer_;
  Base base_;
  std::unique_ptr<host::DeployedRobot> robot_;
  Stops stops_;
  std::vector<in_addr_t> addresses_;  // As the session found them.
  std::optional<Session> session_;
};

}  // namespace leash::ros
