// Random histories of publishers, restarts, pauses and outages, against a small model of the
// promises.
#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <tuple>

#include "base/random.h"
#include "ros/dds/local_stamps.h"
#include "ros/orders/rules.h"

namespace leash::ros {
namespace {

constexpr Duration kStep = 50ms;
constexpr Duration kMostDiscovery = 3s;
// Two orders that are given this near to each other may be taken in either order.
constexpr Duration kMostDoubt = 700ms;
constexpr Word kFree = guard::kNoSpeedLimit;

enum class Topic : std::uint8_t { kLimit, kStop, kRelease, kInstruction, kTask };

struct Message {
  Word word = 0;
  Instant sent;
  std::int64_t stamp = 0;
  std::uint64_t number = 0;
  Instant ordered_at;    // When its publisher first gave that word.
  std::string replaces;  // What the robot's state then said, for some tasks.
};

// From one publisher to one reader.
struct Link {
  Instant found_at;
  bool found = false;
  Instant met_at;
  std::deque<std::pair<Instant, Message>> on_the_way;
};

struct Node {
  PublisherId id;
  Topic topic;
  QosLevel offer;
  Word word = 0;
  Duration period{};  // Zero if it speaks only at a change.
  Instant exits_at = kNever;
  bool hung = false;
  bool remote = false;  // It has a radio.
  std::int64_t born_stamp = 0;
  Instant cut_until = kLongAgo;
  bool queues = false;  // While it is cut off. If not, it loses packets.
  std::vector<Message> sent;
  std::array<Link, 3> links;
  // What the model knows.
  Instant ordered_at;  // When it first gave its present word.
  std::string replaces;
  std::optional<Message> heard;  // The latest that has reached a bridge.
  int heard_in_boot = 0;
};

// The nodes, the network between them and the bridge, and the bridge's disk.
class World {
 public:
  // With an odd seed there are other computers.
  explicit World(std::uint64_t seed) : random(seed), has_radios_(seed % 2 == 1) { start_bridge(); }

  Node& add(Topic topic, Word word, Duration period, Duration life = 1000h,
            bool may_be_remote = true) {
    const auto offer = static_cast<QosLevel>(period > 0s ? random() % 3 : 1 + random() % 2);
    const bool only_reliable = topic == Topic::kRelease || topic == Topic::kTask;
    Node& node = nodes.emplace_back(
        Node{{1, ++ids_}, topic, only_reliable ? QosLevel::kReliable : offer, word, period});
    node.exits_at = now + life;
    node.remote = has_radios_ && may_be_remote && topic != Topic::kStop && random.chance(0.7);
    node.born_stamp = stamp();
    if (node.remote && period > 0s && random.chance(0.3)) node.cut_until = now + up_to(15s);
    // A command waits for a subscriber.
    for (Link& link : node.links) link.found_at = period > 0s ? discovery() : now;
    node.links[2] = node.links[1];  // They are of one instance.
    if (rules && now >= wakes_at_) {
      for (std::size_t i = 0; i < 3; ++i) deliver(node, i);
    }
    say(node, word);
    return node;
  }

  void say(Node& node, Word word) {
    // A node that speaks only when asked may say again what was lost, and that is an order too. So
    // is each task that is not sent until it is answered.
    const bool again = node.topic == Topic::kTask || node.topic == Topic::kInstruction ||
                       !node.heard || node.heard->word != word;
    if (std::exchange(node.word, word) != word || node.sent.empty() ||
        (node.period == 0s && again)) {
      node.ordered_at = now;
      const bool names = node.topic == Topic::kTask && rules && random.chance(0.5);
      node.replaces = names ? nlohmann::json::parse(rules->state())["tasks_id"] : "";
    }
    const Message message{word, now, stamp(), node.sent.size() + 1, node.ordered_at, node.replaces};
    node.sent.push_back(message);
    for (std::size_t i = 0; i < 3; ++i) {
      if (!node.links[i].found || (i == 0 && random.chance(0.02))) continue;
      auto& on_the_way = node.links[i].on_the_way;
      on_the_way.emplace_back(i == 0 ? now : now + up_to(600ms), message);
      if (now >= node.cut_until || node.queues) continue;
      // Only so many are sent again.
      while (on_the_way.size() > (i == 0 ? 0 : depth_of(node))) on_the_way.pop_front();
    }
  }

  void disturb() {
    for (Node& node : nodes) {
      if (!node.remote || now < node.cut_until || !random.chance(0.003)) continue;
      node.cut_until = now + up_to(15s);
      node.queues = random.chance(0.5);
    }
    if (!rules || now < wakes_at_) return;
    const double draw = random.uniform();
    if (draw < 0.002) {
      // A clean exit saves the note once more.
      if (random.chance(0.5)) note_ = rules->note();
      rules.reset();
      wakes_at_ = now + up_to(10s);
      if (random.chance(0.3)) wall_lead_ += up_to(30s);
    } else if (draw < 0.003) {
      rules->go_deaf(now);
      rules->forget_publishers();
      listen();
    } else if (draw < 0.005) {
      wakes_at_ = now + up_to(8s);
    } else if (draw < 0.006) {
      wall_lead_ += random.chance(0.5) ? -up_to(30s) : up_to(30s);
    }
  }

  // False while the bridge is down or paused.
  bool step() {
    now += kStep;
    for (Node& node : nodes) {
      const bool due = node.period > 0s && now >= node.sent.back().sent + node.period;
      if (due && !node.hung && now < node.exits_at) say(node, node.word);
    }
    if (now < wakes_at_) return false;
    if (!rules) start_bridge();
    rules->set_wall_lead(wall_lead_);
    for (Node& node : nodes) {
      const std::size_t first = random() % 3;
      for (std::size_t i = 0; i < 3; ++i) deliver(node, (first + i) % 3);
    }
    review();
    return true;
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end;) step();
  }

  Duration up_to(Duration most) { return from_seconds(random.uniform(0, to_seconds(most))); }

  Random random;
  Instant now{1h};
  std::list<Node> nodes;
  orders::Set set{0};
  std::optional<Rules> rules;
  // Sees each verdict that lets the robot drive.
  std::function<void()> on_driving = [] {};
  // Sees each instruction or task that is obeyed.
  std::function<void(const Node&, const Message&)> on_obeying;
  int boots = 0;

 private:
  Instant discovery() { return now + (random.chance(0.5) ? 0s : up_to(kMostDiscovery)); }

  static std::size_t depth_of(const Node& node) { return 1 + node.id[1] % 10; }
  [[nodiscard]] LocalStamps::Now clocks() const {
    return {now, WallTime(now.time_since_epoch() + wall_lead_)};
  }
  std::int64_t stamp() { return clocks().wall.time_since_epoch() / 1ns + ++ticks_ % 1000; }

  void start_bridge() {
    ++boots;
    const orders::Set last = std::exchange(set, orders::Set(boots));
    set.load(last.save());
    if (const orders::Restraint* own =
            last.find({orders::Source::kSoftware, orders::Effect::kLimit})) {
      set.impose(own->key, own->terms);
    }
    rules.emplace(now, set, std::vector<std::string>{"/stop"});
    rules->set_wall_lead(wall_lead_);
    EXPECT_TRUE(rules->inherit({false}, note_));
    listen();
  }

  void listen() {
    rules->listen(now);
    stamps_ = {};
    for (Node& node : nodes) {
      for (Link& link : node.links) link = {discovery()};
      node.links[2] = node.links[1];
    }
  }

  void review() {
    const Rules::Verdict verdict = rules->review(now);
    if (auto note = rules->take_note(now)) note_ = *std::move(note);
    if (!verdict.catching_up && !set.strictest().stopped) on_driving();
  }

  void deliver(Node& node, std::size_t reader) {
    Link& link = node.links[reader];
    const auto level = static_cast<QosLevel>(reader);
    if (level > node.offer || now < node.cut_until) return;
    if (node.topic == Topic::kTask && level != QosLevel::kReliable) return;
    const auto tell = [&](bool there) {
      link.found = there;
      if (node.topic != Topic::kStop || level == QosLevel::kLatched) return;
      rules->on_presence(now, 0, node.id, there);
    };
    if (!link.found && now >= link.found_at && now < node.exits_at) {
      tell(true);
      link.met_at = now;
      stamps_.on_node(clocks(), node.id);
      const std::size_t depth = level == QosLevel::kLatched ? depth_of(node) : 0;
      for (std::size_t i = node.sent.size() - std::min(depth, node.sent.size());
           i < node.sent.size(); ++i) {
        link.on_the_way.emplace_back(now, node.sent[i]);
      }
    }
    for (; !link.on_the_way.empty() && link.on_the_way[0].first <= now;
         link.on_the_way.pop_front()) {
      hand_over(node, level, link.on_the_way[0].second, link.met_at);
    }
    if (link.found && now >= node.exits_at) tell(false);
  }

  void hand_over(Node& node, QosLevel level, const Message& message, Instant met_at) {
    Origin origin{.publisher = node.id, .delivery = level, .number = message.number};
    if (node.remote) {
      origin.other_computer = 1;
    } else {
      const bool live = level == QosLevel::kBestEffort || node.topic == Topic::kRelease ||
                        node.topic == Topic::kTask;
      origin.written_ns = message.stamp;
      origin = stamps_.read(clocks(), origin, {node.born_stamp, met_at}, live);
    }
    if (!node.heard || message.number > node.heard->number) {
      node.heard = message;
      node.heard_in_boot = boots;
    }
    if (node.topic == Topic::kLimit) {
      rules->on_limit(now, origin, static_cast<std::int32_t>(message.word));
    } else if (node.topic == Topic::kStop) {
      rules->on_stop(now, 0, origin, message.word == 0);
    } else if (node.topic == Topic::kRelease) {
      std::ignore = rules->on_release(now, origin, "stop");
    } else if (node.topic == Topic::kInstruction) {
      const std::string text = message.word == 0 ? "" : std::to_string(message.word);
      if (rules->on_instruction(now, origin, text) == ChoiceTopic::Verdict::kObey) {
        on_obeying(node, message);
      }
    } else {
      // As Dispatch does, it takes each id only once.
      const Word id = 3 * message.ordered_at.time_since_epoch().count() + message.word;
      const bool is_new = !taken_.contains({boots, node.id, id});
      const bool starts = is_new && message.word != 0;
      const bool is_fresh = rules->on_task(now, origin, is_new ? std::optional(id) : std::nullopt,
                                           {message.replaces, message.word == 0});
      if (is_new && (is_fresh || !starts)) {
        taken_.emplace(boots, node.id, id);
        rules->on_effect(now, origin,
                         starts ? ChoiceTopic::Effect::kReplaces : ChoiceTopic::Effect::kParks);
        on_obeying(node, message);
      }
    }
    review();
  }

  const bool has_radios_;
  Duration wall_lead_ = 1000h;
  LocalStamps stamps_;
  std::set<std::tuple<int, PublisherId, Word>> taken_;
  std::uint64_t ids_ = 0;
  std::int64_t ticks_ = 0;
  Instant wakes_at_ = Instant::min();
  std::string note_;
};

// A limit that was heard binds until its publisher changes it. One from this computer also ends
// when another here gives a later order.
Word most_allowed(const World& world) {
  Word most = kFree;
  for (const Node& node : world.nodes) {
    if (node.topic != Topic::kLimit || !node.heard || node.ordered_at > node.heard->sent) continue;
    // A repeat binds anew, but is not saved.
    const Instant since =
        node.heard_in_boot == world.boots ? node.heard->sent : node.heard->ordered_at;
    const bool overruled = std::ranges::any_of(world.nodes, [&](const Node& other) {
      return other.topic == Topic::kLimit && &other != &node && !node.remote && !other.remote &&
             other.ordered_at > since - kMostDoubt;
    });
    if (!overruled) most = std::min(most, node.heard->word);
  }
  return most;
}

TEST(RandomHistories, OnlyAFreshOrderLiftsALimit) {
  int limited = 0;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    World world(seed);
    Random& random = world.random;
    const auto any_word = [&] { return std::array<Word, 4>{0, 100, kFree, kFree}[random() % 4]; };
    world.add(Topic::kStop, 1, 100ms);
    world.on_driving = [&] {
      const Word most = most_allowed(world);
      limited += most < kFree ? 1 : 0;
      if (HasFailure()) return;
      EXPECT_LE(world.set.strictest().limit_um_s, most) << "seed " << seed;
    };
    for (int turn = 0; turn < 3000; ++turn) {
      if (random.chance(0.002)) world.add(Topic::kLimit, any_word(), 0s, 4s);
      if (random.chance(0.002)) world.add(Topic::kLimit, any_word(), kStep * (random() % 2) * 8);
      for (Node& node : world.nodes) {
        if (node.topic != Topic::kLimit || world.now >= node.exits_at) continue;
        if (random.chance(0.0005)) world.say(node, any_word());
        if (random.chance(0.0003)) node.exits_at = world.now;
      }
      world.disturb();
      world.step();
    }
    // Whatever went before, a person can still lift it.
    for (Node& node : world.nodes) node.hung = node.topic == Topic::kLimit;
    world.run(20s);
    world.add(Topic::kLimit, kFree, 0s, 4s, false);
    world.run(1s);
    for (const orders::Restraint& one : std::vector(world.set.all())) {
      if (one.key.source != orders::Source::kOtherComputer) continue;
      EXPECT_TRUE(world.set.lift("lift", one.id));
    }
    EXPECT_EQ(world.set.strictest().limit_um_s, kFree) << "seed " << seed;
  }
  EXPECT_GT(limited, 10'000);
}

TEST(RandomHistories, OnlyALaterOrderEndsAPark) {
  int parks_ended = 0;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    World world(seed);
    Random& random = world.random;
    const auto any_word = [&] { return random() % 3; };
    // Of each publisher's park that stands, when it was given.
    std::map<PublisherId, Instant> parks;
    bool obeyed = false;
    world.on_obeying = [&](const Node& node, const Message& message) {
      obeyed = true;
      if (message.word == 0) {
        parks[node.id] = message.ordered_at;
        return;
      }
      for (const auto& [id, given_at] : parks) {
        if (id == node.id || HasFailure()) continue;
        EXPECT_GT(message.ordered_at, given_at - (node.remote ? kStep : kMostDoubt))
            << "seed " << seed;
        ++parks_ended;
      }
      parks.clear();
    };
    for (int turn = 0; turn < 3000; ++turn) {
      const Topic topic = random.chance(0.5) ? Topic::kTask : Topic::kInstruction;
      if (random.chance(0.002)) world.add(topic, any_word(), 0s, 4s);
      if (random.chance(0.002)) world.add(topic, any_word(), kStep * (random() % 2) * 8);
      for (Node& node : world.nodes) {
        if (world.now >= node.exits_at) continue;
        if (random.chance(0.002)) world.say(node, any_word());
        if (random.chance(0.001)) node.exits_at = world.now;
      }
      world.disturb();
      world.step();
    }
    // Whatever went before, a person can still give an instruction.
    for (Node& node : world.nodes) node.hung = true;
    world.run(30s);
    obeyed = false;
    world.add(Topic::kInstruction, 1, 0s, 4s, false);
    world.run(1s);
    EXPECT_TRUE(obeyed) << "seed " << seed;
  }
  EXPECT_GT(parks_ended, 100);
}

// A hand that was heard binds until a later release.
bool stopped_by_hand(const World& world, const std::vector<const Node*>& hands) {
  return std::ranges::any_of(hands, [&](const Node* hand) {
    return hand->heard && std::ranges::none_of(world.nodes, [&](const Node& node) {
             return node.topic == Topic::kRelease &&
                    node.ordered_at > std::max(hand->ordered_at, hand->exits_at - 1s) - kMostDoubt;
           });
  });
}

TEST(RandomHistories, TheRobotDrivesOnlyWithItsStopNodeAndNoStopByHand) {
  int driving = 0;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    World world(seed);
    Random& random = world.random;
    std::array scanners{&world.add(Topic::kStop, 1, 100ms)};
    std::vector<const Node*> hands;
    world.run(8s);
    world.on_driving = [&] {
      ++driving;
      if (HasFailure()) return;
      EXPECT_FALSE(stopped_by_hand(world, hands)) << "seed " << seed;
      for (const Node* scanner : scanners) {
        // Until the last one is missed, its successor may not have been heard.
        if (world.now < scanner->sent[0].sent + 2s) continue;
        EXPECT_TRUE(scanner->heard && scanner->heard->word != 0) << "seed " << seed;
        EXPECT_GT(scanner->sent.back().sent, world.now - 2s) << "seed " << seed;
      }
    };
    for (int turn = 0; turn < 3000; ++turn) {
      const Duration period = kStep * (random() % 2) * 4;
      if (random.chance(0.001)) hands.push_back(&world.add(Topic::kStop, 0, period, 4s));
      if (random.chance(0.002)) world.add(Topic::kRelease, 1, period, period > 0s ? 100s : 4s);
      for (Node*& scanner : scanners) {
        const bool runs = !scanner->hung && world.now < scanner->exits_at;
        // Its first word is false, or it would be a hand.
        if (runs && scanner->heard && world.now > scanner->sent[0].sent + 25s &&
            random.chance(scanner->word == 0 ? 0.05 : 0.002)) {
          world.say(*scanner, 1 - scanner->word);
        }
        if (runs && scanner->heard && random.chance(0.001)) {
          scanner->hung = random.chance(0.5);
          scanner->exits_at = world.now + (scanner->hung ? 20s : 0s);
        }
        if (!runs && world.now > scanner->sent.back().sent + 2s && random.chance(0.01)) {
          scanner = &world.add(Topic::kStop, 1, 100ms);
        }
      }
      world.disturb();
      world.step();
    }
  }
  EXPECT_GT(driving, 100'000);
}

}  // namespace
}  // namespace leash::ros
