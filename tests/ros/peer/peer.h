// A ROS 2 node on Fast DDS, ROS's default middleware, confined to loopback. It encodes messages
// itself, field by field, so it shares nothing with the bridge.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"

namespace leash::test {

enum class Offer : std::uint8_t { kBestEffort, kReliable, kLatched };

enum class Presence : std::uint8_t { kWellKnownPort, kOnlyMulticast };

struct Odometry {
  double x = 0;
  double y = 0;
  double yaw = 0;
  double v = 0;
  double w = 0;
};

struct Twist {
  double v = 0;
  double w = 0;
  std::optional<WallTime> stamp;
  std::string frame_id;
};

// Any thread may publish. A topic's first message fixes its offer.
class Peer {
 public:
  explicit Peer(std::uint32_t domain, Presence presence = Presence::kWellKnownPort);
  ~Peer();

  void image(const std::string& topic, WallTime stamp, const std::string& bytes);
  void odometry(const std::string& topic, WallTime stamp, const Odometry& odometry);
  void text(const std::string& topic, const std::string& text, Offer offer);
  void flag(const std::string& topic, bool flag, Offer offer);
  void subscribe(const std::string& topic, bool stamped, Offer offer,
                 const std::function<void(const Twist&)>& on_twist);

 private:
  class Node;
  std::unique_ptr<Node> node_;
};

}  // namespace leash::test
