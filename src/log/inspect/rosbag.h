// One MCAP file of ROS 2's standard messages, for any number of robots. See docs/incidents.md.
#pragma once

#include <map>
#include <ostream>
#include <set>
#include <string>

#include "log/inspect/boots.h"
#include "log/inspect/findings.h"
#include "log/inspect/mcap.h"
#include "log/inspect/ros_messages.h"

namespace leash::log {

class Rosbag {
 public:
  explicit Rosbag(std::ostream& out) : mcap_(out, McapWriter::Profile::kRos2) {}

  // Each robot gets a namespace of its own.
  Result<Findings> add_robot(io::Disk& disk, Window window);
  void finish() { mcap_.finish(); }

 private:
  class Commands;

  void add(const std::string& topic, WallTime time, const RosMessage& message);
  Result<Findings> add_track(io::Disk& disk, Window window);
  Result<Findings> add_frames(io::Disk& disk, Window window);
  const std::string& space_of(const std::string& robot);

  McapWriter mcap_;
  std::map<std::string, McapWriter::Channel> channels_;  // By topic.
  std::set<std::string> robots_;
  std::map<std::string, std::string> spaces_;  // Of the present folder, by robot.
  bool is_full_ = false;
};

}  // namespace leash::log
