// Which of the messages on a topic of orders count. docs/ros.md gives the rules.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "io/token_bucket.h"
#include "ros/dds/publishers.h"
#include "ros/orders/attention.h"
#include "ros/orders/sequence.h"

namespace leash::ros {

// Each publisher's last word stands until another's order is known to have been given after it. A
// word is an order only when it is the publisher's first, or differs from its last. Of a word from
// another computer, only what it names shows when it was given.
class OrderTopic {
 public:
  // The number of its last message, or 0.
  [[nodiscard]] std::uint64_t last_of(PublisherId id) const {
    return publishers_.contains(id) ? publishers_.at(id).sequence.last().number : 0;
  }

 protected:
  // A task that names no earlier one, and when its publisher first gave it.
  struct Start {
    Word word = 0;
    Sequence::Mark given;
    bool overtaken = false;      // A repeat never starts it again.
    std::uint64_t heard_in = 0;  // The number of that message, unless before the restart.
  };
  struct Publisher {
    Sequence sequence;
    Word word = 0;
    bool standing = false;
    bool inherited = false;  // It has not been heard since the restart.
    bool waiting = false;    // Its word is yet to be obeyed.
    bool repeats = false;    // It has said a word again to no purpose.
    bool fulfilled = false;  // The task that its word gave is over.
    Instant heard_at = kLongAgo;
    Instant stands_since = kLongAgo;
    // The number of the message that brought its last order, and until when the bridge had then
    // heard all that others said.
    std::uint64_t ordered_in = 0;
    Instant ordered_after = kLongAgo;
    // Only for tasks: what it sends until then may have been sent before, from `lost_from` on.
    Instant resends_until = kLongAgo;
    Sequence::Mark lost_from;
    std::vector<Start> starts;     // The latest is last.
    std::optional<Word> starting;  // In its last message.
    std::uint64_t parked_in = 0;   // As `heard_in`, of its last park.
  };
  struct Hearing {
    Publisher& speaker;
    Sequence::Place place;
    bool is_order = false;
    bool inherited = false;
    Duration silence{};        // Before this message.
    Instant after = kLongAgo;  // The word is surely later than whatever stood before this.
  };

  [[nodiscard]] nlohmann::json save_publishers(const SavedTimes& times) const;
  void load_publishers(const nlohmann::json& saved, const SavedTimes& times);
  Hearing hear(const Attention& attention, const Origin& origin, Word word);
  Publisher& find(PublisherId id);
  void set_standing(Publisher& publisher, bool standing);

  Publishers<Publisher> publishers_;
  bool changed_ = false;
};

// The hold or the speed limit of this computer's nodes. The strictest word that stands is in force.
// Of other computers' words, it only keeps count.
class LimitTopic : public OrderTopic {
 public:
  explicit LimitTopic(Word free) : free_(free) {}

  // A limit may change many times a second, and the log's syncs share the disk. So while one
  // publisher keeps changing its word, this is seldom true, and save() names that publisher.
  bool is_to_be_saved(Instant now);
  [[nodiscard]] nlohmann::json save(const SavedTimes& times) const;
  // Throws nlohmann::json::exception.
  void load(const nlohmann::json& saved, const SavedTimes& times);
  // What was in force before a restart. It overrules what load() says, which may be older. Unless
  // that is `complete`, a publisher that it does not list may have spoken earlier.
  void inherit(Instant now, Word word, bool complete);
  // True if the word was the publisher's latest, and no mere repeat.
  bool on_word(const Attention& attention, const Origin& origin, Word word);
  // Somebody has named it.
  void lift();
  [[nodiscard]] Word in_force() const;
  [[nodiscard]] Word free() const { return free_; }

 private:
  Word free_;
  PublisherId author_{};  // Of the last word that took effect.
  bool new_author_ = false;
  bool rationed_ = false;
  io::TokenBucket saves_;
};

// The task that others were queued after, as ChoiceTopic::on_task() was told of it.
struct RouteStart {
  PublisherId publisher{};
  Word word = 0;
};

// Instructions or model pins, of which only the last one counts. Zero parks.
class ChoiceTopic : public OrderTopic {
 public:
  enum class Verdict : std::uint8_t { kObey, kRepeat, kPassedOver };
  struct Claim {
    bool names_last = false;  // Its giver knew the present count of choices().
    bool parks = false;
    bool idle = false;         // The robot has no task, and no order of a fleet manager.
    bool names_older = false;  // Its giver has named another count.
    bool lasts = false;        // What it would replace outlasts a restart, as a pin does.
  };

  // True once after each change that a restart should not forget.
  bool take_change() { return std::exchange(changed_, false); }
  [[nodiscard]] nlohmann::json save(const SavedTimes& times) const;
  void load(const nlohmann::json& saved, const SavedTimes& times) { load_publishers(saved, times); }

  Verdict on_word(const Attention& attention, const Origin& origin, Word word, Claim claim);
  // It is no order, but nor was it lost.
  void on_refused(Instant now, const Origin& origin, Word word);
  enum class Effect : std::uint8_t { kParks, kReplaces, kAdds };
  // For each message on the topic of tasks. If it would `start` one, or park, that stands for the
  // task, and the answer is false if another order may be later.
  bool on_task(Instant now, const Origin& origin, std::optional<Word> start, Claim claim);
  // That message has had this effect.
  void on_effect(Instant now, const Origin& origin, Effect effect);
  // That message repeats a task of this route, which may be another publisher's.
  void on_repeat(const Origin& origin, const RouteStart& route);
  // A task is done or cancelled, so no repeat may begin its route again.
  void on_task_end(const RouteStart& route);
  // Likewise, for the last instruction.
  void on_instruction_end();
  // The fleet manager is one more giver. That many of its orders have begun since the restart.
  void on_fleet_orders(Instant now, std::uint64_t begun);
  [[nodiscard]] bool is_parked() const;
  // How many have taken effect since the restart.
  [[nodiscard]] std::uint64_t choices() const { return choices_; }

 private:
  // Another's order stands that may be later than what that publisher gave then.
  [[nodiscard]] bool is_overtaken(const Origin& origin, Claim claim, const Sequence::Mark& given,
                                  Instant after) const;
  static std::vector<Start>::iterator find_start(Publisher& speaker);
  static Sequence::Mark task_given(const Publisher& speaker);
  void choose(Publisher& chosen, Instant now, Instant given, bool replaces = true);

  std::uint64_t choices_ = 0;
  std::uint64_t fleet_orders_ = 0;
  bool by_task_ = false;  // The last choice came on the topic of tasks.
};

}  // namespace leash::ros
