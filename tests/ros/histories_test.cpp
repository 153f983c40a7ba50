// Random histories of publishers, restarts and pauses, against a small model of the promises.
#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "base/random.h"
#include "ros/rules.h"

namespace leash::ros {
namespace {

constexpr Duration kStep = 50ms;
constexpr Duration kMostDiscovery = 3s;
// Two orders that are given this near to each other may be heard in either order.
constexpr Duration kMostTransit = kMostDiscovery + 700ms;
constexpr Word kFree = guard::kNoSpeedLimit;

enum class Topic : std::uint8_t { kLimit, kStop, kRelease };

struct Message {
  Word word = 0;
  Instant sent;
  std::int64_t stamp = 0;
};

// From one publisher to one reader.
struct Link {
  Instant found_at;
  bool found = false;
  bool heard = false;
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
  Duration skew{};
  std::vector<Message> sent;
  std::array<Link, 3> links;
  // What the model knows.
  Instant ordered_at;            // When it first gave its present word.
  std::optional<Message> heard;  // The latest that has reached a bridge.
};

// The nodes, the network between them and the bridge, and the bridge's disk.
class World {
 public:
  explicit World(std::uint64_t seed) : random(seed) { start_bridge(); }

  Node& add(Topic topic, Word word, Duration period, Duration life = 1000h) {
    const auto offer = static_cast<QosLevel>(period > 0s ? random() % 3 : 1 + random() % 2);
    Node& node = nodes.emplace_back(Node{
        {1, ++ids_}, topic, topic == Topic::kRelease ? QosLevel::kReliable : offer, word, period});
    node.exits_at = now + life;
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
    // A node that speaks only when asked may say again what was lost, and that is an order too.
    const bool lost = node.period == 0s && (!node.heard || node.heard->word != word);
    if (std::exchange(node.word, word) != word || node.sent.empty() || lost) node.ordered_at = now;
    const Message message{word, now, (now + node.skew).time_since_epoch() / 1ns + ++ticks_};
    node.sent.push_back(message);
    for (std::size_t i = 0; i < 3; ++i) {
      if (!node.links[i].found || (i == 0 && random.chance(0.02))) continue;
      node.links[i].on_the_way.emplace_back(i == 0 ? now : now + up_to(600ms), message);
    }
  }

  void disturb() {
    if (!rules || now < wakes_at_) return;
    const double draw = random.uniform();
    if (draw < 0.002) {
      // A clean exit saves the note once more.
      if (random.chance(0.5)) note_ = rules->note();
      rules.reset();
      wakes_at_ = now + up_to(10s);
    } else if (draw < 0.003) {
      rules->go_deaf(now);
      rules->forget_publishers();
      listen();
    } else if (draw < 0.005) {
      wakes_at_ = now + up_to(8s);
    } else if (draw < 0.006) {
      for (Node& node : nodes) node.skew += random.chance(0.5) ? -up_to(30s) : up_to(30s);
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
  std::optional<Rules> rules;
  Rules::Verdict verdict{.restraints = {{false}}};
  // Sees each verdict that lets the robot drive.
  std::function<void()> on_driving = [] {};

 private:
  Instant discovery() { return now + (random.chance(0.5) ? 0s : up_to(kMostDiscovery)); }

  void start_bridge() {
    rules.emplace(now, std::vector<std::string>{"/stop"});
    EXPECT_TRUE(rules->inherit(verdict.restraints, note_));
    listen();
  }

  void listen() {
    rules->listen(now);
    for (Node& node : nodes) {
      for (Link& link : node.links) link = {discovery()};
      node.links[2] = node.links[1];
    }
  }

  void review() {
    verdict = rules->review(now);
    if (auto note = rules->take_note(now)) note_ = *std::move(note);
    if (!verdict.catching_up && verdict.stops[0] == StopTopic::State::kClear) on_driving();
  }

  void deliver(Node& node, std::size_t reader) {
    Link& link = node.links[reader];
    const auto level = static_cast<QosLevel>(reader);
    if (level > node.offer) return;
    const auto tell = [&](Presence presence) {
      link.found = presence != Presence::kLeft;
      if (node.topic != Topic::kStop || level == QosLevel::kLatched) return;
      rules->on_presence(now, 0, node.id, level, presence);
    };
    if (!link.found && now >= link.found_at && now < node.exits_at) {
      tell(Presence::kAlive);
      const std::size_t depth = level == QosLevel::kLatched ? 1 + node.id[1] % 10 : 0;
      for (std::size_t i = node.sent.size() - std::min(depth, node.sent.size());
           i < node.sent.size(); ++i) {
        link.on_the_way.emplace_back(now, node.sent[i]);
      }
    }
    for (; !link.on_the_way.empty() && link.on_the_way[0].first <= now;
         link.on_the_way.pop_front()) {
      hand_over(node, level, link.on_the_way[0].second, !std::exchange(link.heard, true));
    }
    if (link.found && now >= node.exits_at) tell(Presence::kLeft);
  }

  void hand_over(Node& node, QosLevel level, const Message& message, bool first) {
    // The bridge's clock steps with the node's.
    const Duration age = (now + node.skew).time_since_epoch() - Duration(message.stamp / 1000);
    const Origin origin{node.id, level, message.stamp, first, age_of(level, age)};
    if (!node.heard || message.sent >= node.heard->sent) node.heard = message;
    if (node.topic == Topic::kLimit) {
      rules->on_limit(now, origin, static_cast<std::int32_t>(message.word));
    } else if (node.topic == Topic::kStop) {
      rules->on_stop(now, 0, origin, message.word == 0);
    } else {
      std::ignore = rules->on_release(now, origin, "stop");
    }
    review();
  }

  std::uint64_t ids_ = 0;
  std::int64_t ticks_ = 0;
  Instant wakes_at_ = Instant::min();
  std::string note_;
};

// A limit that was heard binds until its publisher changes it, or another gives a later order.
Word most_allowed(const World& world) {
  Word most = kFree;
  for (const Node& node : world.nodes) {
    if (node.topic != Topic::kLimit || !node.heard || node.ordered_at > node.heard->sent) continue;
    const bool overruled = std::ranges::any_of(world.nodes, [&](const Node& other) {
      return other.topic == Topic::kLimit && &other != &node &&
             other.ordered_at > node.heard->sent - kMostTransit;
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
      EXPECT_LE(world.verdict.restraints.limit_um_s, most) << "seed " << seed;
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
    world.add(Topic::kLimit, kFree, 0s, 4s);
    world.run(1s);
    EXPECT_EQ(world.verdict.restraints.limit_um_s, kFree) << "seed " << seed;
  }
  EXPECT_GT(limited, 10'000);
}

// A hand that was heard binds until a later release.
bool stopped_by_hand(const World& world, const std::vector<const Node*>& hands) {
  return std::ranges::any_of(hands, [&](const Node* hand) {
    return hand->heard && std::ranges::none_of(world.nodes, [&](const Node& node) {
             return node.topic == Topic::kRelease &&
                    node.ordered_at >
                        std::max(hand->ordered_at, hand->exits_at - 1s) - kMostTransit;
           });
  });
}

TEST(RandomHistories, TheRobotDrivesOnlyWithEverySourceAndNoStopByHand) {
  int driving = 0;
  for (std::uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    World world(seed);
    Random& random = world.random;
    std::vector<Node*> scanners(1 + seed % 2);
    for (Node*& scanner : scanners) scanner = &world.add(Topic::kStop, 1, 100ms);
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
