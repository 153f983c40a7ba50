// A robot, as a relay sees it. All of it is rebuilt from one heartbeat after a failover.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "relay/allowance.h"
#include "relay/cadence.h"
#include "relay/mesh.h"
#include "relay/outlook.h"
#include "relay/pace.h"
#include "relay/view.h"
#include "wire/channel.h"

namespace leash::relay {

class Pool;

// The newest frame, while it waits for a slot.
struct HeldFrame {
  wire::FrameId id;
  std::string observation;
  Lease lease;
  int refusals = 0;
  bool has_goal = false;
  Instant arrived;
  Instant captured;  // An estimate, on the relay's clock.
};

// An answer that another relay asked for, kept in case the robot comes here.
struct Rescued {
  Instant arrived;
  wire::Answer answer;
};

// How long a robot had waited for its next metre in one boot.
struct Wait {
  std::uint64_t boot = 0;
  std::uint32_t ms = 0;
};

class RobotLink {
 public:
  RobotLink(Instant now, wire::Channel link, const wire::Identity& identity);

  // False if the heartbeat is malformed. One that was overtaken changes nothing.
  bool on_heartbeat(Instant now, wire::Heartbeat& beat);
  // Takes the frame's bytes. False if it is not a new frame of this attachment.
  bool on_frame(Instant now, wire::Frame& frame);
  // Frees the held frame's bytes once no plan could come of them.
  void drop_stale_frame(Instant now);
  void send_echo(wire::Welcome welcome, std::optional<RobotInstant> send_from, Duration respite,
                 bool unasked);
  // Whether a plan for this frame could still be taken.
  [[nodiscard]] bool accepts(const wire::FrameId& frame) const;
  void send_plan(Instant now, const wire::Envelope& plan);
  void note(TimelineEvent::Kind kind, Instant now, std::uint64_t frame, Instant lease_end = {});

  [[nodiscard]] bool attached() const { return last_.epoch() != 0; }
  // It is attached, alive, able to use a plan, and within its allowance.
  [[nodiscard]] bool asking(Instant now) const;
  [[nodiscard]] bool wanting(Instant now) const { return !pace.hopeless && asking(now); }
  // Its calls keep coming to nothing, or its own delays leave these servers too little time.
  [[nodiscard]] bool is_hopeless(Duration latency) const;
  [[nodiscard]] Instant heard() const { return heard_; }
  [[nodiscard]] const wire::Heartbeat& last() const { return last_; }
  [[nodiscard]] const wire::Profile& profile() const { return profile_; }
  [[nodiscard]] std::optional<RobotInstant> told_send_from() const { return told_send_from_; }
  [[nodiscard]] double advanced_m() const { return last_.advanced_mm() / 1e3; }
  [[nodiscard]] Duration frame_period() const;
  [[nodiscard]] Cadence cadence() const;
  // The last moment at which a plan for the held frame could leave here and, on a lucky trip and
  // sync, drive a tick.
  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] wire::Cause cause() const;
  [[nodiscard]] RobotView view() const;
  [[nodiscard]] Wait unfinished_wait() const;

  wire::Channel channel;
  const std::string name;
  const double weight;
  DirectoryFeed directory_feed;
  Pool* pool = nullptr;  // Set while it is attached.
  Pace pace;
  Allowance allowance;
  // It counts on after a restart, or a robot that restarts often would never be due for a turn.
  Wait earlier_wait;
  Outlook outlook;
  std::string goal;
  std::uint64_t goal_digest = 0;
  double level = 0;
  HeldFrame held;
  std::unique_ptr<Rescued> rescued;
  int failures_in_a_row = 0;  // Then its frames are at fault, and not the servers.
  Fruitless last_failure = Fruitless::kNo;
  boost::circular_buffer_space_optimized<TimelineEvent> timeline;

 private:
  void read_lease(Instant now);
  // From a plan's leaving here until the robot could start it, the wait for a tick aside.
  [[nodiscard]] Duration delivery() const;

  wire::Heartbeat last_;
  // Taken out of the heartbeat: pacing reads it often, and a pointer costs a cache miss.
  wire::Profile profile_;
  std::shared_ptr<const wire::Telemetry> telemetry_;
  Instant heard_;
  Duration respite_{};  // The longest that it has been asked for since.
  Instant planned_at_ = Instant::min();
  std::uint64_t planned_frame_ = 0;
  std::uint64_t echoes_ = 0;
  std::optional<RobotInstant> told_send_from_;
};

}  // namespace leash::relay
