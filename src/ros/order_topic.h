// Which of the messages on a topic of orders count. docs/ros.md gives the rules.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <utility>

#include "io/token_bucket.h"
#include "ros/attention.h"
#include "ros/publishers.h"
#include "ros/sequence.h"

namespace leash::ros {

// Each publisher's last word stands until another's order is known to have come after it. A word
// is an order only when it is the publisher's first, or differs from its last.
class OrderTopic {
 public:
  // True while some publisher's last word is in doubt, as in Sequence.
  bool review(Instant now);

 protected:
  struct Publisher {
    Sequence sequence;
    Word word = 0;
    bool standing = false;
    bool inherited = false;  // It has not been heard since the restart.
    bool waiting = false;    // Its word is yet to be obeyed.
    bool repeats = false;    // It has said a word again to no purpose.
    Instant heard_at = Instant::min();
    Instant steady_since = kNever;  // It has kept on saying its word.
    Instant stands_since = Instant::min();
    // When it first gave that word: at the earliest, and by its own clock.
    Instant given_at = Instant::min();
    std::int64_t given_ns = 0;
  };
  struct Hearing {
    Publisher& speaker;
    Sequence::Place place;
    bool is_order = false;
    bool inherited = false;
    Duration silence{};              // Before this message.
    Instant after = Instant::min();  // The word was given after this, and so was this message.
  };

  [[nodiscard]] nlohmann::json save_publishers() const;
  void load_publishers(const nlohmann::json& saved);
  Hearing hear(const Attention& attention, const Origin& origin, Word word);
  Publisher& find(PublisherId id);
  void forget_strays();
  void set_standing(Publisher& publisher, bool standing);

  Publishers<Publisher> publishers_;
  bool changed_ = false;
};

// A hold or a speed limit. The strictest word that stands is in force.
class LimitTopic : public OrderTopic {
 public:
  explicit LimitTopic(Word free) : free_(free) {}

  // A limit may change many times a second, and the log's syncs share the disk. So while one
  // publisher keeps changing its word, this is seldom true, and save() names that publisher.
  bool is_to_be_saved(Instant now);
  [[nodiscard]] nlohmann::json save() const;
  // Throws nlohmann::json::exception.
  void load(const nlohmann::json& saved);
  // What was in force before a restart. It overrules what load() says, which may be older. Unless
  // that is `complete`, a publisher that it does not list may have spoken earlier.
  void inherit(Instant now, Word word, bool complete);
  // False if the word was the publisher's latest, and no mere repeat, but a stricter one stands.
  bool on_word(const Attention& attention, const Origin& origin, Word word);
  [[nodiscard]] Word in_force() const;

 private:
  Word free_;
  PublisherId author_{};  // Of the last order.
  bool new_author_ = false;
  bool rationed_ = false;
  io::TokenBucket saves_;
};

// Instructions or model pins, of which only the last one counts. Zero parks.
class ChoiceTopic : public OrderTopic {
 public:
  enum class Verdict : std::uint8_t { kObey, kRepeat, kPassedOver };

  // True once after each change that a restart should not forget.
  bool take_change() { return std::exchange(changed_, false); }
  [[nodiscard]] nlohmann::json save() const;
  void load(const nlohmann::json& saved) { load_publishers(saved); }

  Verdict on_word(const Attention& attention, const Origin& origin, Word word);
  // An order by some other way has taken the place of this topic's last.
  void overrule(Instant now, bool parks);
  // A park has come that may be its publisher's last word.
  [[nodiscard]] bool may_be_parked() const;

 private:
  void choose(Publisher& chosen, Instant now);
  [[nodiscard]] bool is_parked() const;
};

}  // namespace leash::ros
