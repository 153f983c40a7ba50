// A copy of a relay's state, for operators.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "relay/histogram.h"
#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

// The parts of a plan's time that are not the model's, and what it may take in all.
struct Delays {
  Duration camera{};
  Duration link{};  // Up and down.
  Duration sync{};
  Duration allowed{};
};

struct OrdersView {
  std::vector<wire::Order> in_force;
  std::uint32_t of_zone = 0;         // On a hub, so many come first that are not the estate's.
  bool catching_up = false;          // It steers no robot meanwhile.
  std::vector<std::string> awaited;  // The members whose orders it lacks, or may lack.
  bool gives_orders = false;         // Its site does, as far as this relay knows.
  bool unready = false;              // It would steer through an order after losing its disk.
  std::string disk_trouble;
  // A hub's robots of the last hour that have no link now, even as their standby or in another
  // boot. One that is `elsewhere` with no sign-off only says that a later boot has followed.
  std::vector<wire::OrderReport::Robot> unlinked;
};

// A customer's line that holds its robots back.
struct ThinLine {
  double mbit_s = 0;
  double frame_bytes = 0;
  double fitting_bytes = 0;   // With frames of this size, all of the site's robots could drive.
  bool carries_none = false;  // Even one robot has to stop between its plans.
};

struct RobotView {
  std::string name;
  double weight = 1;
  BootId boot{};
  Epoch epoch{};
  wire::Motion motion = wire::PARKED;
  bool in_turn = false;
  Duration waited{};
  Instant heard;                      // Its last heartbeat, on the relay's clock.
  std::optional<Instant> clean_exit;  // As in Fleet.
  // Null until one has come. It is shared, because copying each would hold the relay up.
  std::shared_ptr<const wire::Telemetry> telemetry;
  std::string model_version;  // The one that it is pinned to, if any.
  wire::Cause cause = wire::NO_CAUSE;
  bool on_fallback = false;
  wire::Cause pin_cause = wire::NO_CAUSE;  // How the pinned version fails it, if it does.
  std::string reason;                      // For either cause, in the model's own words.
  bool doubled = false;          // Two running robots have lately used this name's key here.
  std::optional<Duration> held;  // For how long its own software has held it in traffic.
  Delays delays;
  std::optional<double> speed_limit_m_s;  // Set at run time.
  std::vector<std::string> obeys;         // The ids of the orders that are for it.
  std::vector<std::string> disobeys;
  std::string held_by;  // One of them.
  // Its radio cell, while that is full. Empty: it names none, and frames of such robots queue.
  std::optional<std::string> full_cell;
  double air_lacking = 0;  // The share of the air that the robots there want, and do not get.
  std::optional<ThinLine> thin_line;
};

// A robot that exited cleanly at rest.
struct SignedOff {
  RobotView robot;  // As it last was.
  wire::SignOff sign_off;
};

// The calls of one that is unreached are lost or held up on their way, though its offers come.
enum class ServerHealth : std::uint8_t { kWell, kCold, kSlow, kWrong, kUnreached };

struct ServerView {
  std::string name;
  std::string model_version;
  ServerHealth health = ServerHealth::kCold;
  int lent = 0;
  int busy = 0;
  Duration latency{};
  std::string build;
  Instant heard;             // Its last offer.
  bool leaving = false;      // It is draining.
  bool doubled = false;      // Two running servers have lately used this name's key here.
  BootId boot{};             // Zero: it does not say.
  int slots = 0;             // The calls that it runs at once, for any relay.
  int slots_configured = 0;  // Zero: it does not say.
  std::string pool;          // If it is a pool's replica.
  bool shared = false;       // Between sites. Only such a server tells its round trip.
  Duration round_trip{};
  Duration least_round_trip{};
  double loss = 0;    // Of the packets sent to it.
  double credit = 0;  // As `lent`, but with a pod's fraction.
  int gpus = 0;       // Zero unless it is a pod.
  int gpus_serving = 0;
  bool cut_short = false;  // Its calls are given up, so they need more than `latency`.
};

// What came of the frames that servers of one model version were given.
struct Outcomes {
  std::uint64_t planned = 0;
  std::uint64_t late = 0;
  std::uint64_t invalid = 0;  // Malformed, too short, or outside the robot's limits.
  std::uint64_t failed = 0;
  std::uint64_t recalled = 0;    // No longer wanted, and over before it would have been late.
  std::uint64_t unanswered = 0;  // The server died or was cut off, or the answer was lost.
};

// How one shadow version's answers compare with those of one live version to the same frames.
struct ShadowView {
  enum Count : std::uint8_t {
    kCalls,
    kLate,
    kUnusable,     // It failed, gave no answer, or gave one that the robot could not take.
    kCompared,     // Both gave a plan.
    kSpeedsApart,  // The sums, over those, of the mean difference in m/s
    kTurnsApart,   // and in rad/s.
    kTurns,        // The live plan clearly turned,
    kOpposed,      // and the shadow's clearly turned the other way.
    kCounts
  };
  std::array<double, kCounts> counts{};
  Instant last;
};

struct ShadowServerView {
  std::string name;
  std::string model_version;
  bool ready = false;
};

// A site steers with as few relays as its size needs. The next is a standby, which robots keep
// warm. The rest have no robots or slots, and may have no links to servers.
enum class Duty : std::uint8_t { kSteering, kStandby, kReserve };

struct View {
  std::string name;
  BootId boot{};
  // Empty unless it is a hub: the first of its zone's hubs. `relays` then has those of every zone.
  std::string zone;
  Instant woke = Instant::min();  // From the last pause that was long enough to lose its links.
  Duty duty = Duty::kSteering;
  int cells = 0;      // The relays that steer, as far as this one knows.
  bool open = false;  // It has servers and is not draining.
  bool draining = false;
  bool site_has_slots = false;    // Some relay hears a server.
  std::vector<RobotView> robots;  // Attached here; standbys are left out.
  int standbys = 0;               // Running robots that would move here if their relay failed.
  std::vector<std::string> standby_names;
  // In the last hour, unless they have come back here since. They are not in `robots`.
  std::vector<SignedOff> signed_off;
  std::vector<ServerView> servers;
  std::optional<double> line_mbit_s;          // Of frames, while its site's line holds robots back.
  std::set<std::uint64_t> drained_elsewhere;  // Boots of servers that other relays heard drain.
  std::map<std::string, std::string> relays;  // Addresses by name, this relay's too.
  std::map<std::string, std::string> https;   // Likewise, each `http` that is not its `address`.
  std::vector<std::string> doubled_relays;    // Names that two running relays use.
  std::set<std::string> absent_seeds;         // Addresses that it was given, with no relay there.
  std::map<std::string, std::uint64_t> counts;  // Events since the start, by name.
  std::map<std::string, Outcomes> outcomes;     // By model version.
  Histogram model_latency;                      // From a request to its answer.
  Histogram plan_age;                           // From a capture until its plan leaves.
  bool short_of_slots = false;                  // Robots take turns.
  Instant half_were_slow = Instant::min();      // As in Health.
  std::map<std::string, double> slots_wanted;   // By model version. Empty: any.
  // Of those, the ones for robots that no fixed server suits.
  std::map<std::string, double> replica_slots_wanted;
  OrdersView orders;
  std::vector<ShadowServerView> shadow_servers;  // They are not in `servers`.
  std::map<std::pair<std::string, std::string>, ShadowView>
      shadows;  // By theirs and the live version.
};

// One of the last things that happened to a robot at this relay.
struct TimelineEvent {
  enum class Kind : std::uint8_t { kAttached, kDispatched, kPlanSent = 3, kNoPlan };

  Kind kind = Kind::kAttached;
  Instant at;
  Epoch epoch{};
  FrameNumber frame{};
  Instant lease_end;  // For kPlanSent: an estimate, on the relay's clock.
};

}  // namespace leash::relay
