// The three nodes' handlers. A small fleet drives in virtual time while the input rewrites fields
// of its messages, which reaches states that made-up messages never would.
#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <deque>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "base/random.h"
#include "keys/estate.h"
#include "relay/relay.h"
#include "rig/test_robot.h"
#include "schema.h"
#include "server/server.h"
#include "target.h"
#include "wire/transport/datagram.h"

namespace leash::fuzz {
namespace {

// Each rule rewrites a run of the messages of one kind.
class Rules {
 public:
  explicit Rules(std::string_view input) {
    for (Bytes bytes(input); !bytes.spent() && rules_.size() < 8;) {
      Rule& rule = rules_.emplace_back();
      const Field& kind = some_field(bytes, "wire.Envelope");
      rule.tag = kind.tag;
      rule.skip = bytes.number() % 32;
      rule.count = 1 + bytes.number();
      rule.tail =
          some_value(bytes, bytes.number() < 200 ? kind : some_field(bytes, "wire.Envelope"));
    }
  }

  std::string rewrite(std::string_view datagram) {
    std::string changed(datagram);
    for (Rule& rule : rules_) {
      if (datagram.substr(wire::kWholeHeaderBytes).starts_with(rule.tag) &&
          rule.seen++ - rule.skip < rule.count) {
        changed += rule.tail;
      }
    }
    return changed;
  }

 private:
  struct Rule {
    std::string tag;
    std::uint64_t skip = 0;
    std::uint64_t count = 0;
    std::uint64_t seen = 0;
    std::string tail;
  };

  std::vector<Rule> rules_;
};

class Tampered final : public wire::Node {
 public:
  Tampered(rig::Port& port, wire::Node& node, Rules& rules) : node_(node), rules_(rules) {
    port.plug(*this);
  }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    // As on a real network, a robot's new link ends its last.
    if (peer.role == wire::Role::kRobot) {
      const LinkId last = std::exchange(robots_links_[peer.name], link);
      if (last != LinkId{}) node_.on_link_down(now, last);
    }
    node_.on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { node_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    node_.on_datagram(now, link, rules_.rewrite(datagram));
  }
  void on_timer(Instant now) override { node_.on_timer(now); }
  [[nodiscard]] Instant next_timer() const override { return node_.next_timer(); }

 private:
  wire::Node& node_;
  Rules& rules_;
  std::map<std::string, LinkId> robots_links_;
};

class SteadyModel final : public server::Model {
 public:
  explicit SteadyModel(rig::Switchboard& board) : board_(board) {}

  void open(Instant /*now*/, server::ModelListener& listener) override {
    listener_ = &listener;
    board_.after(1ms, [this] { listener_->on_model_ready(board_.now(), "steady"); });
  }
  void start(Instant /*now*/, const server::ModelCall& call) override {
    board_.after(200ms, [this, id = call.id, rows = call.rows.size()] {
      wire::ModelOutput output;
      output.set_step_us(100'000);
      output.set_linear_scale(1);
      output.set_angular_scale(1);
      output.mutable_version()->set_name("steady");
      output.mutable_values()->Resize(40, 0.5);
      listener_->on_model_done(board_.now(), id, server::ModelOutputs(rows, output));
    });
  }
  void cancel(Instant /*now*/, server::CallId /*call*/) override {}

 private:
  rig::Switchboard& board_;
  server::ModelListener* listener_ = nullptr;
};

// In a crowd, robots compete for few slots, one of which takes batches.
void drive(std::string_view input, bool crowded) {
  Rules rules(input);
  rig::Switchboard board;
  const std::vector<std::string> addresses{"a", "b"};
  std::deque<Tampered> plugs;
  std::deque<relay::Relay> relays;
  for (const std::string& name : addresses) {
    rig::Port& port = board.add(name, wire::Role::kRelay);
    relays.emplace_back(board.now(), relay::Options{name, name, addresses}, port, 1);
    plugs.emplace_back(port, relays.back(), rules);
  }
  std::vector<server::Options> pool{{"pool", addresses, crowded ? 1 : 4}};
  if (crowded) pool.push_back({"batcher", addresses, 1, 4});
  std::deque<SteadyModel> models;
  std::deque<server::Server> servers;
  for (const server::Options& options : pool) {
    rig::Port& port = board.add(options.name, wire::Role::kServer);
    servers.emplace_back(board.now(), options, port, models.emplace_back(board), 1);
    plugs.emplace_back(port, servers.back(), rules);
  }
  std::set<std::string> names{"picker"};
  if (crowded) names.insert({"tugger", "sweeper"});
  std::deque<rig::TestRobot> robots;
  for (const std::string& name : names) {
    rig::TestRobot& robot = robots.emplace_back(board, name, guard::Limits{}, addresses);
    plugs.emplace_back(robot.port, robot, rules);
    robot.frame_period = 67ms;
    robot.pilot().set_instruction(board.now(), "go");
  }

  board.run_for(crowded ? 5s : 2s);
  for (const relay::Relay& relay : relays) {
    std::set<std::string> unseen = names;
    for (const relay::RobotView& seen : relay.view(board.now()).robots) {
      assert(unseen.contains(seen.name));
      unseen.erase(seen.name);
    }
  }
  for (rig::TestRobot& robot : robots) assert(robot.broken_promises().empty());
  const auto drove = [](rig::TestRobot& robot) { return robot.pilot().tally().driven_um > 0; };
  if (input.empty()) assert(std::ranges::any_of(robots, drove));
}

// A hub's side of its links. Only one customer's messages are rewritten.
class Customers final : public wire::Node {
 public:
  Customers(rig::Port& port, wire::Node& hub, Rules& rules) : hub_(hub), rules_(rules) {
    port.plug(*this);
  }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    wire::Identity customer = peer;
    if (peer.role == wire::Role::kRobot) {
      customer.site = io::site_in(peer.name);
      const LinkId last = std::exchange(links_[peer.name], link);
      if (last != LinkId{}) hub_.on_link_down(now, last);
    }
    hub_.on_link_up(now, link, customer);
  }
  void on_link_down(Instant now, LinkId link) override { hub_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    hub_.on_datagram(now, link, link == links_["rogue/tray"] ? rules_.rewrite(datagram) : datagram);
  }
  void on_timer(Instant now) override { hub_.on_timer(now); }
  [[nodiscard]] Instant next_timer() const override { return hub_.next_timer(); }

 private:
  wire::Node& hub_;
  Rules& rules_;
  std::map<std::string, LinkId> links_;
};

// What reaches the rogue must say nothing of the other site.
class Listener final : public wire::Node {
 public:
  explicit Listener(rig::TestRobot& robot) : robot_(robot) { robot.port.plug(*this); }

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override {
    robot_.on_link_up(now, link, peer);
  }
  void on_link_down(Instant now, LinkId link) override { robot_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override {
    assert(datagram.find(hidden) == std::string_view::npos);
    robot_.on_datagram(now, link, datagram);
  }
  void on_timer(Instant now) override { robot_.on_timer(now); }
  [[nodiscard]] Instant next_timer() const override { return robot_.next_timer(); }

  std::string hidden;

 private:
  rig::TestRobot& robot_;
};

// Gives how far the other site's robots drive.
std::uint64_t drive_beside_a_rogue(std::string_view input) {
  // The fuzzer learns the strings that are compared, so each input gets a name of its own.
  const std::string hidden = fmt::format("{:016x}", stable_hash(input));
  Rules rules(input);
  rig::Switchboard board;
  const std::vector<std::string> addresses{"a", "b"};
  std::deque<Customers> plugs;
  std::deque<relay::Relay> hubs;
  for (const std::string& name : addresses) {
    rig::Port& port = board.add(name, wire::Role::kRelay);
    relay::Options options{name, name, addresses, addresses};
    options.estate_orders.save = [&, at = hubs.size()](const wire::Kept&, std::uint64_t version) {
      board.after(1ms, [&, at, version] { hubs[at].on_estate_orders_saved(version, {}); });
    };
    hubs.emplace_back(board.now(), options, port, 1 + hubs.size());
    plugs.emplace_back(port, hubs.back(), rules);
  }
  board.run_for(4s);  // The voters meet.
  SteadyModel model(board);
  rig::Port& port = board.add("pool", wire::Role::kServer);
  server::Server server(board.now(), {"pool", addresses, 8}, port, model, 1);
  port.plug(server);
  std::deque<rig::TestRobot> robots;
  for (const std::string& name : {std::string("rogue/tray"), hidden + "/tray", hidden + "/tug"}) {
    rig::TestRobot& robot = robots.emplace_back(board, name, guard::Limits{}, addresses);
    robot.frame_period = 67ms;
    robot.pilot().set_instruction(board.now(), "go, " + name);
  }
  Listener listener(robots.front());
  listener.hidden = hidden;

  board.run_for(3s);
  std::uint64_t driven_um = 0;
  for (rig::TestRobot& robot : robots | std::views::drop(1)) {
    assert(robot.broken_promises().empty() && robot.pilot().tally().driven_um > 0);
    driven_um += robot.pilot().tally().driven_um;
  }
  return driven_um;
}

const Target kHub("hub", 150, noise, drive_beside_a_rogue);
const Target kNodes("nodes", 400, noise, [](std::string_view input) { drive(input, false); });
const Target kCrowd("crowd", 60, noise, [](std::string_view input) { drive(input, true); });

}  // namespace
}  // namespace leash::fuzz
