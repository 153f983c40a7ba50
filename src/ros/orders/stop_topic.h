// What the publishers of one stop topic add up to. docs/ros.md gives the rules.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "orders/set.h"
#include "ros/dds/publishers.h"

namespace leash::ros {

// A publisher is *watched* while it repeats itself, so that its death would be seen within a
// second. It is a *node* from when it repeats false while watched until it turns to true while
// not, and else a *hand*. The robot needs one watched node, on this computer, with the topic to
// itself. `now` never falls.
class StopTopic {
 public:
  // Every state but the first holds the robot. So does each stop that it has put in the Set.
  enum class State : std::uint8_t { kClear, kUnheard, kNodeLost, kUnwatched, kRemote, kPressed };

  // `set` must outlive it.
  StopTopic(std::string name, orders::Set& set) : name_(std::move(name)), set_(&set) {}

  void on_word(Instant now, const Origin& origin, bool stop);
  void on_presence(Instant now, PublisherId id, bool there);
  // The readers are gone, so each publisher has to be found, and to speak, again.
  void forget_publishers();
  // The robot does without a node, until one comes. No restart remembers that.
  void waive() { waived_ = true; }

  State review(Instant now);
  // With no further word, a topic that was clear at the last review holds the robot after this.
  [[nodiscard]] Instant clear_until() const { return clear_until_; }
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool is_node(PublisherId id) const {
    return publishers_.contains(id) && publishers_.at(id).is_node;
  }
  [[nodiscard]] bool stopped_by_hand() const;

  // Puts in the Set what 0.4.0 noted of the topic. Throws nlohmann::json::exception.
  void load_0_4_0(const nlohmann::json& saved, bool stopped);
  // A stop by hand whose publisher is not known.
  void stop_by_hand() { stop_by_hand({}, 0); }

 private:
  // What holds only until the publisher leaves.
  struct Visit {
    Instant since;
    std::optional<bool> stop;
    bool is_repeat = false;          // That word is the same as the one before.
    Instant word_before = kLongAgo;  // When that one was said.
    Instant repeats_since;
    Instant expected_by = Instant::min();  // Its next word.
  };
  struct Publisher {
    bool is_node = false;
    bool remote = false;
    std::uint64_t number = 0;     // Of its last message.
    Instant heard_at = kLongAgo;  // When that was said.
    std::optional<Visit> visit;

    [[nodiscard]] bool watched(Instant now) const { return visit && now <= visit->expected_by; }
    [[nodiscard]] bool permits(Instant now) const { return is_node && !remote && watched(now); }
    [[nodiscard]] bool is_hand() const { return !is_node || remote; }
    [[nodiscard]] bool says_true() const { return visit && visit->stop == true; }
  };

  Publisher& find(PublisherId id);
  [[nodiscard]] orders::Key hand(PublisherId id) const;
  void stop_by_hand(PublisherId id, std::uint64_t number);
  void stop_for_sharing();
  [[nodiscard]] bool is_shared(Instant now) const;
  [[nodiscard]] State state_of(const Publisher& publisher, Instant now) const;

  std::string name_;
  orders::Set* set_;
  Publishers<Publisher> publishers_;
  bool waived_ = false;
  bool had_node_ = false;
  bool shared_ = false;
  Instant clear_until_ = kNever;
};

}  // namespace leash::ros
