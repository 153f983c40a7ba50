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
  // On that address of this computer, in place of loopback. Only for a network namespace. Others
  // give it up for lost after `lease`.
  Peer(std::uint32_t domain, const std::string& address, Duration lease = 20s);
  ~Peer();

  void image(const std::string& topic, WallTime stamp, const std::string& bytes,
             const std::string& format = "rgb8; jpeg compressed bgr8");
  void odometry(const std::string& topic, WallTime stamp, const Odometry& odometry);
  void text(const std::string& topic, const std::string& text, Offer offer);
  void flag(const std::string& topic, bool flag, Offer offer);
  void speed_limit(const std::string& topic, bool percentage, double limit);
  // The topic has reached that many readers, which have acknowledged all its messages.
  bool delivered(const std::string& topic, int readers);
  // Before a topic's first message: its publisher lapses unless it writes this often, or, if
  // it is `automatic`, unless its DDS runs.
  void promise_liveliness(const std::string& topic, Duration lease, bool automatic = false);
  void subscribe(const std::string& topic, bool stamped, Offer offer,
                 const std::function<void(const Twist&)>& on_twist);
  void subscribe_to_text(const std::string& topic, Offer offer,
                         const std::function<void(const std::string&)>& on_text);
  // No callback runs once this has returned.
  void unsubscribe();

 private:
  class Node;
  std::unique_ptr<Node> node_;
};

}  // namespace leash::test
