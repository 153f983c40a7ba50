// Runs a robot's logic on three threads: the caller's loop, the 50 Hz tick, and the log.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "guard/limits.h"
#include "host/robot/motor_base.h"
#include "host/robot/past_images.h"
#include "io/disk/disk.h"
#include "io/loop.h"
#include "log/record.pb.h"
#include "wire/messages.pb.h"
#include "wire/network.h"

namespace leash::host {

struct RobotStatus {
  Epoch epoch{};
  std::string_view relay;  // The one that holds that epoch.
  wire::Motion motion = wire::PARKED;
  log::Hindrance::Reason hindrance = log::Hindrance::NONE;  // The robot's own.
  bool real_time = false;  // The tick thread has real-time priority.
};

struct RobotOptions {
  std::string name;
  std::vector<std::string> relays;  // Addresses to start from.
  guard::Limits limits;             // They have passed find_bad_limit().
  std::string model_version;        // Only this version may plan for the robot. Empty: any.
  PastFrames past_frames;
  // Either may be empty. The loop calls them, so they must not wait.
  std::function<void(const RobotStatus&)> on_status;  // At the start, and on each change.
  std::function<void(BootId, FrameNumber, std::string jpeg)> keep_image;  // Of each accepted plan.
};

// It works while its loop runs, and belongs to that loop's thread. The network hands it link
// events and datagrams; it keeps its own timer. Ticks begin with one of the first three frames, or
// after 200 ms.
class RobotHost final : public wire::Node {
 public:
  using Warn = std::function<void(const std::string&)>;

  // All four references must outlive it, and the loop must not run again once it is gone.
  RobotHost(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
            RobotOptions options, Warn warn);
  // Without shut_down() first, commands just cease, and the base's watchdog has to brake.
  ~RobotHost() override;

  [[nodiscard]] BootId boot() const;

  // `captured` is on the loop's clock. Returns the number that the frame was given.
  FrameNumber add_frame(Instant captured, std::string jpeg, std::span<const float> state);
  // Ends the lease, even if the text is the same. An empty text parks the robot.
  void set_instruction(std::string text);
  // Brakes to rest, logs a clean end, and then stops the loop.
  void shut_down();

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override;
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant /*now*/) override {}
  [[nodiscard]] Instant next_timer() const override { return kNever; }

 private:
  class Control;
  std::unique_ptr<Control> control_;
};

}  // namespace leash::host
