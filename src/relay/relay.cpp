#include "relay/relay.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "relay/counts.h"
#include "relay/courier.h"
#include "relay/fitness.h"
#include "relay/fleet.h"
#include "relay/mesh.h"

namespace leash::relay {
namespace {

constexpr Duration kPacingPeriod = 25ms;
constexpr Duration kSweepPeriod = 100ms;
// Long enough for servers to hear of it, and at most for robots that have nowhere to go.
constexpr Duration kShortestDrain = 300ms;
constexpr Duration kLongestDrain = 1500ms;

}  // namespace

class Relay::Logic {
 public:
  Logic(Instant now, Options options, wire::Network& network, std::uint64_t seed)
      : options_(std::move(options)),
        mesh_(options_.name, options_.address, options_.relays, network),
        fleet_(network, options_.max_wait, counts_, seed),
        courier_(fleet_, counts_, options_.on_plan),
        next_pacing_(now),
        next_sweep_(now) {}

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
    switch (peer.role) {
      case wire::Role::kRobot:
        return fleet_.add_robot(now, link, peer);
      case wire::Role::kServer:
        return fleet_.add_server(now, link, peer);
      case wire::Role::kRelay:
        return mesh_.on_link_up(now, link, peer);
    }
  }

  void on_link_down(Instant now, LinkId link) {
    fleet_.forget(now, link);
    mesh_.on_link_down(link);
  }

  void on_datagram(Instant now, LinkId link, std::string_view datagram) {
    bool understood = true;
    if (RobotLink* robot = fleet_.robot(link)) {
      understood = !receive(robot->channel, datagram) || from_robot(now, *robot);
    } else if (ServerLink* server = fleet_.server(link)) {
      understood = !receive(server->channel, datagram) || from_server(now, *server);
    } else if (wire::Channel* relay = mesh_.channel(link)) {
      understood = !receive(*relay, datagram) || from_relay(now, link);
    }
    if (!understood) counts_.add(Event::kMalformed);
  }

  // Each step walks all robots, so packets get a turn between them.
  void on_timer(Instant now) {
    if (now < next_pacing_) return;
    if (paced_) {
      ask_all_for_frames(now);
      next_pacing_ = *std::exchange(paced_, std::nullopt) + kPacingPeriod;
    } else if (now >= next_sweep_) {
      next_sweep_ = now + kSweepPeriod;
      fleet_.sweep(now);
      mesh_.maintain(now, fleet_.is_short());
    } else {
      for (auto& [version, pool] : fleet_.pools()) pool.pace(now, fitness_.usable());
      paced_ = now;
    }
  }

  [[nodiscard]] Instant next_timer() const { return next_pacing_; }

  void on_load(double busy_share) { fitness_.on_load(busy_share); }

  void drain(Instant now) {
    fitness_.drain(now);
    for (auto& [version, pool] : fleet_.pools()) {
      for (RobotLink* robot : pool.robots()) echo(now, *robot, true);
    }
  }

  [[nodiscard]] bool drained() const { return drained_; }

  [[nodiscard]] View view(Instant now) const {
    View view{.name = options_.name, .open = fitness_.open(now), .counts = counts_.by_name()};
    for (const auto& [version, pool] : fleet_.pools()) {
      view.robots.reserve(view.robots.size() + pool.robots().size());
      for (const RobotLink* robot : pool.robots()) view.robots.push_back(robot->view());
    }
    view.short_of_slots = fleet_.is_short();
    view.servers.reserve(fleet_.servers().size());
    for (const auto& [link, server] : fleet_.servers()) view.servers.push_back(server.view(now));
    for (const wire::RelayAddress& relay : mesh_.directory().directory().relays()) {
      view.relays.emplace(relay.name(), relay.address());
    }
    return view;
  }

  [[nodiscard]] std::vector<TimelineEvent> timeline(const std::string& name) const {
    const RobotLink* robot = fleet_.robot(name);
    if (robot == nullptr) return {};
    return {robot->timeline.begin(), robot->timeline.end()};
  }

 private:
  // True once the inbox holds a message, which is empty if it was malformed.
  bool receive(wire::Channel& channel, std::string_view datagram) {
    const auto received = channel.receive(datagram, inbox_);
    if (received == wire::Channel::Received::kMalformed) inbox_.Clear();
    return received != wire::Channel::Received::kNothingYet;
  }

  bool from_robot(Instant now, RobotLink& robot) {
    if (inbox_.has_heartbeat()) return on_heartbeat(now, robot, *inbox_.mutable_heartbeat());
    if (inbox_.has_goal()) {
      robot.goal.swap(*inbox_.mutable_goal()->mutable_image());
      robot.goal_digest = wire::goal_digest(robot.goal);
      echo(now, robot, true);
      return true;
    }
    if (!inbox_.has_frame()) return false;
    counts_.add(Event::kFrameReceived);
    if (robot.on_frame(now, *inbox_.mutable_frame())) {
      robot.pool->dispatcher().on_frame(now, robot);
      ask_for_frames(now, robot);
    } else {
      counts_.add(Event::kFrameRefused);
    }
    return true;
  }

  bool from_server(Instant now, ServerLink& server) {
    if (inbox_.has_offer()) {
      on_offer(now, server, inbox_.offer());
      answer_offer(now, server, inbox_.offer());
      return true;
    }
    if (!inbox_.has_answer()) return false;
    wire::Answer& answer = *inbox_.mutable_answer();
    if (answer.request() == 0) {
      answer.set_server(server.name);
      on_copy(now, answer);
      return true;
    }
    RobotLink* robot = courier_.on_answer(now, server, answer);
    on_offer(now, server, answer.offer());
    if (robot == nullptr) return true;
    if (answer.outcome() == wire::Answer::REFUSED) {
      robot->pool->dispatcher().on_refused(now, *robot, answer.frame().number());
    }
    ask_for_frames(now, *robot);
    return true;
  }

  bool from_relay(Instant now, LinkId link) {
    switch (inbox_.body_case()) {
      case wire::Envelope::kHello:
        mesh_.on_hello(now, link, inbox_.hello());
        return true;
      case wire::Envelope::kDirectory:
        mesh_.on_directory(inbox_.directory());
        return true;
      case wire::Envelope::kAnswer:
        if (inbox_.answer().server().size() > wire::kMaxNameBytes) return false;
        courier_.on_copy(now, *inbox_.mutable_answer());
        return true;
      default:
        return false;
    }
  }

  bool on_heartbeat(Instant now, RobotLink& robot, wire::Heartbeat& beat) {
    const std::uint32_t epoch = robot.last().epoch();
    const std::uint32_t instruction = robot.last().instruction();
    if (!robot.on_heartbeat(now, beat)) return false;
    fleet_.place(now, robot);
    if (robot.attached()) {
      if (robot.last().epoch() != epoch) {
        counts_.add(Event::kAttached);
        robot.note(TimelineEvent::Kind::kAttached, now, 0);
        courier_.on_attached(now, robot);
      } else if (robot.last().instruction() != instruction) {
        courier_.recall_before(robot, std::numeric_limits<std::uint64_t>::max());
        robot.outlook.granted = {};
      }
      robot.pool->admit(now, robot);
      robot.directory_feed.serve(now, robot.last().directory_digest(), mesh_.directory(),
                                 robot.channel);
    }
    echo(now, robot, false);
    return true;
  }

  void on_offer(Instant now, ServerLink& server, const wire::Offer& offer) {
    if (!server.on_offer(now, offer)) return;
    if (server.serving(now)) fitness_.on_server_heard(now, fleet_.lenders());
    server.pool->dispatcher().on_slots(now, server);
  }

  void answer_offer(Instant now, ServerLink& server, const wire::Offer& offer) {
    wire::Envelope message;
    wire::Need& need = *message.mutable_need() = fleet_.place(now, server);
    need.set_offer_sent_us(offer.sent_us());
    need.set_closed(fitness_.draining());
    server.respite = fitness_.respite_for(server.channel.link());
    if (fleet_.may_refer()) need.set_referral(mesh_.referral_for(server.name));
    need.set_respite_ms(server.respite / 1ms);
    server.channel.send(message);
    server.directory_feed.serve(now, offer.directory_digest(), mesh_.directory(), server.channel);
  }

  void on_copy(Instant now, wire::Answer& copy) {
    if (copy.copy_for() == options_.name) return courier_.on_copy(now, copy);
    if (wire::Channel* relay = mesh_.channel_to(copy.copy_for())) relay->send(inbox_);
  }

  [[nodiscard]] wire::Welcome welcome(Instant now, const RobotLink& robot) {
    if (!fitness_.open(now)) return wire::CLOSED;
    // Robots leave an overloaded relay for a better one. If all are overloaded, they stay put.
    return std::min(fleet_.welcome(robot),
                    fitness_.turns_away(robot.name) ? wire::SCANT : wire::OPEN);
  }

  [[nodiscard]] std::optional<RobotInstant> send_from(const RobotLink& robot) const {
    if (robot.pool == nullptr) return std::nullopt;
    if (options_.uplink == Uplink::kAll && !fitness_.overloaded()) return kLongAgo;
    return robot.pool->dispatcher().send_from(robot);
  }

  void echo(Instant now, RobotLink& robot, bool unasked) {
    robot.level = fleet_.pools().at({}).level(1);
    robot.send_echo(welcome(now, robot), send_from(robot),
                    fitness_.respite_for(robot.channel.link()), unasked);
  }

  // Tells the robot at once if it should send other frames than it was last told to.
  void ask_for_frames(Instant now, RobotLink& robot) {
    const std::optional<RobotInstant> wanted = send_from(robot);
    const std::optional<RobotInstant> told = robot.told_send_from();
    if (wanted.has_value() != told.has_value() ||
        (wanted && std::chrono::abs(*wanted - *told) > robot.frame_period() / 2)) {
      echo(now, robot, true);
    }
  }

  void ask_all_for_frames(Instant now) {
    bool has_robots = false;
    for (auto& [version, pool] : fleet_.pools()) {
      for (RobotLink* robot : pool.robots()) ask_for_frames(now, *robot);
      has_robots = has_robots || !pool.robots().empty();
    }
    const bool handing_over = has_robots && mesh_.directory().directory().relays_size() > 1;
    drained_ = fitness_.draining() &&
               now - fitness_.draining_since() >= (handing_over ? kLongestDrain : kShortestDrain);
  }

  Options options_;
  Counts counts_;
  Mesh mesh_;
  Fleet fleet_;
  Courier courier_;
  Fitness fitness_;
  wire::Envelope inbox_;
  Instant next_pacing_;
  Instant next_sweep_;
  std::optional<Instant> paced_;  // Set until the robots have been told.
  bool drained_ = false;
};

Relay::Relay(Instant now, Options options, wire::Network& network, std::uint64_t seed)
    : logic_(std::make_unique<Logic>(now, std::move(options), network, seed)) {}

Relay::~Relay() = default;

void Relay::on_link_up(Instant now, LinkId link, const wire::Identity& peer) {
  logic_->on_link_up(now, link, peer);
}
void Relay::on_link_down(Instant now, LinkId link) { logic_->on_link_down(now, link); }
void Relay::on_datagram(Instant now, LinkId link, std::string_view datagram) {
  logic_->on_datagram(now, link, datagram);
}
void Relay::on_timer(Instant now) { logic_->on_timer(now); }
Instant Relay::next_timer() const { return logic_->next_timer(); }
void Relay::on_load(Instant /*now*/, double busy_share) { logic_->on_load(busy_share); }
void Relay::drain(Instant now) { logic_->drain(now); }
bool Relay::drained() const { return logic_->drained(); }
View Relay::view(Instant now) const { return logic_->view(now); }
std::vector<TimelineEvent> Relay::timeline(const std::string& robot) const {
  return logic_->timeline(robot);
}

}  // namespace leash::relay
