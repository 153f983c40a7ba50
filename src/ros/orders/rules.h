// What all the orders that come over ROS add up to, which it keeps in an orders::Set. It has no
// clock, thread or disk of its own. docs/ros.md gives the rules.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "guard/limits.h"
#include "orders/set.h"
#include "ros/orders/doubts.h"
#include "ros/orders/order_topic.h"
#include "ros/orders/releases.h"
#include "ros/orders/stop_topic.h"
#include "ros/orders/strangers.h"

namespace leash::ros {

// The nodes on this computer are one owner, the robot's own software, and their last order counts.
// Each publisher on another computer is an owner of its own, and undoes another's order only by
// naming it. A stop topic's index is its place in the list of names. `now` never falls.
class Rules {
 public:
  struct Verdict {
    std::vector<StopTopic::State> stops;
    bool catching_up = true;  // These two hold the robot too.
    bool awaits_word = false;
    Instant until;  // With no further call, the robot must stop after this.
  };
  struct Pinning {
    std::optional<std::string> pin;  // To obey. It may be the one that stood before a restart.
    bool passed_over = false;
  };
  // What a task or a pin says of itself, and what the robot is doing.
  struct Claim {
    std::string replaces;  // An id from state().
    bool parks = false;
    bool idle = false;  // As in ChoiceTopic.
  };
  struct Halt {
    std::string code;
    std::string_view text;
  };
  enum class Release : std::uint8_t { kNothing, kNoneStood, kDone };

  // It starts out deaf. `now` starts from zero with each `boot` of the computer. `set` must outlive
  // it, and has what was saved.
  Rules(Instant now, orders::Set& set, const std::vector<std::string>& stop_topics,
        std::string boot = "");
  // `marked` is what is_marked() gave before the restart. The note may be empty, or older than the
  // rest. If it cannot be read, a park may have been lost, and so the robot starts out stopped.
  Result<> inherit(const std::vector<bool>& marked, const Result<std::string>& note);

  // How far the wall clock is ahead of `now`. Give it before inherit(), and whenever it changes.
  void set_wall_lead(Duration lead);

  // Around the time for which there are no readers.
  void go_deaf(Instant now);
  void forget_publishers();
  void listen(Instant now);

  void on_stop(Instant now, std::size_t index, const Origin& origin, bool stop);
  void on_presence(Instant now, std::size_t index, PublisherId id, bool there);
  // As in Doubts.
  void on_restrainer(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                     bool there);
  void on_drops(Instant now, Instant since, bool reliable);
  [[nodiscard]] std::set<std::string> topics_to_ask() const { return doubts_.topics_to_ask(); }
  // As in Strangers.
  void on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found);
  // These two leave the Set alone, and return whether a review() is due.
  bool on_count(Instant now, PublisherId id, std::uint64_t number, Instant as_of);
  bool on_known(Instant now, PublisherId id, std::uint64_t number);
  // Which of the two is left later could not be told, so the stop outlasts the sharing.
  void on_shared_sensor(const std::string& topic);
  Result<Release> on_release(Instant now, const Origin& origin, std::string_view what);
  // False if the word is no mere repeat, but another publisher's stricter one stands.
  bool on_hold(Instant now, const Origin& origin, bool hold);
  bool on_limit(Instant now, const Origin& origin, std::int32_t um_s);
  // As in ChoiceTopic.
  ChoiceTopic::Verdict on_instruction(Instant now, const Origin& origin, std::string_view text,
                                      bool idle = false);
  bool on_task(Instant now, const Origin& origin, std::optional<Word> start, const Claim& claim);
  void on_effect(Instant now, const Origin& origin, ChoiceTopic::Effect effect);
  void on_repeat(const Origin& origin, const RouteStart& route) {
    instructions_.on_repeat(origin, route);
  }
  void on_instruction_end() { instructions_.on_instruction_end(); }
  void on_task_end(const RouteStart& route) { instructions_.on_task_end(route); }
  void on_fleet_orders(Instant now, std::uint64_t begun) {
    instructions_.on_fleet_orders(now, begun);
  }
  // The robot has saved its own pin, or ended it. The note's copy serves only an upgrade.
  void leave_pin_to_robot() { pinned_ = true; }
  Pinning on_pin(Instant now, const Origin& origin, const std::string& json,
                 const std::string& replaces = "");
  void on_refused_pin(Instant now, const Origin& origin, const std::string& json);

  // Call it several times a second, and after each of the above.
  Verdict review(Instant now);
  // What stands, whose it is and what names it, as JSON.
  [[nodiscard]] std::string state(std::span<const Halt> halts = {}) const;
  // A stop stands that 0.4.0 knows only as one by hand on that topic.
  [[nodiscard]] bool is_marked(std::size_t index) const;
  // Who gave which order, if that should be saved now.
  std::optional<std::string> take_note(Instant now);
  [[nodiscard]] std::string note() const;

 private:
  const Attention& look(Instant now);
  const Attention& hear(Instant now, const Origin& origin);
  [[nodiscard]] std::uint64_t last_of(PublisherId id) const;
  void load(const std::string& note, const std::vector<bool>& marked);
  LimitTopic& topic_of(orders::Effect effect);
  bool on_level(Instant now, const Origin& origin, orders::Effect effect, Word word);
  [[nodiscard]] std::string id_of(const ChoiceTopic& topic) const;
  [[nodiscard]] ChoiceTopic::Claim weigh(const Claim& claim, const ChoiceTopic& topic) const;
  Result<Release> lift_named(std::string_view word, std::string_view ids);
  Result<Release> lift_all(const Origin& origin, std::string_view what);

  orders::Set* set_;
  std::string boot_;
  std::string choices_id_;  // The start of each id_of().
  Attention attention_;
  SavedTimes times_;
  bool wall_stepped_ = false;  // Since the last note.
  std::vector<StopTopic> stops_;
  Strangers strangers_;
  Doubts doubts_;
  Releases releases_;
  LimitTopic hold_{1};
  LimitTopic limit_{guard::kNoSpeedLimit};
  ChoiceTopic instructions_;
  ChoiceTopic pins_;
  std::string pin_;
  bool pinned_ = false;     // Since the restart.
  bool noted_all_ = false;  // The last note was taken when every publisher had been heard.
  std::map<std::string, Instant> since_;  // When each restraint was imposed, by its id.
};

}  // namespace leash::ros
