// A robot whose camera, odometry, tasks, stops and motors are ROS 2 topics.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "host/robot/deployed_robot.h"
#include "ros/base.h"
#include "ros/dispatch.h"
#include "ros/introducer.h"
#include "ros/orders.h"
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

  // It is tied to the computer's present addresses. What comes best-effort has an instance of DDS
  // to itself: there no word waits for a lost one, and no image crowds out a reliable order.
  struct Session {
    explicit Session(Bridge& bridge);

    Participant reliable, best_effort;
    const TopicWriter commands, status, list, answers;
  };

  [[nodiscard]] Participant::Options options_for(std::uint32_t instance);
  void open();
  void close();
  void watch();
  void follow_addresses();
  void start_again(const std::string& why);
  void restart();
  void subscribe_to_sensors(Participant& dds);
  void subscribe_to_orders(Session& session);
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
  bool list_is_due_ = false;
  io::Timer list_timer_;
  io::Timer review_timer_;
  io::Timer address_timer_;
  io::Timer watch_timer_;
  io::Timer restart_timer_;
  bool restart_is_due_ = false;
  Duration wall_lead_ = Duration::min();  // Its greatest, since DDS was last woken.
  std::deque<Introducer> introducers_;    // One for each instance of DDS, or none.
  Base base_;
  host::DeployedRobot robot_;
  Orders orders_;
  Dispatch dispatch_;
  std::vector<in_addr_t> addresses_;  // As the session found them.
  std::optional<Session> session_;
};

}  // namespace leash::ros
