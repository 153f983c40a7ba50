// Reads a parameter of another ROS 2 node, as `ros2 param get` does.
#pragma once

#include <dds/dds.h>

#include <optional>
#include <string>
#include <vector>

#include "ros/dds/origin.h"

namespace leash::ros {

// For one thread, and valid while `participant` lives. It never waits for the node.
class RemoteParameter {
 public:
  RemoteParameter(dds_entity_t participant, const std::string& node, std::string name);

  // Asks again if that is due. Gives the newest answer since the last call, if that is a double.
  // A node that is on neither Cyclone nor Fast DDS is not asked.
  [[nodiscard]] std::optional<double> poll(Instant now);

 private:
  void look_for_node();
  void open(PublisherId server);
  void ask();
  [[nodiscard]] std::optional<double> take_answer() const;

  const dds_entity_t participant_;
  const std::string request_topic_, reply_topic_;
  std::string name_;
  const dds_entity_t publishers_;
  std::vector<dds_entity_t> topics_;
  dds_entity_t requests_ = 0, replies_ = 0;
  int maker_ = 0;  // Of the middleware that those two are for.
  bool headed_ = false;
  Instant ask_at_;
};

}  // namespace leash::ros
