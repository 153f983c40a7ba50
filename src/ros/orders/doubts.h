// Whether the bridge has heard the last word of each publisher of holds, limits, parks and pins.
// Silence shows nothing. A publisher is in doubt once it is found, and after each pause or loss,
// until it tells the number of its last message and that message has been heard. The robot stands
// meanwhile. A doubt that lasts becomes a stop, so that a person can see it and lift it.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "orders/set.h"
#include "ros/dds/publishers.h"
#include "ros/orders/attention.h"

namespace leash::ros {

// `now` never falls. Only review() changes the Set.
class Doubts {
 public:
  // `set` must outlive it.
  explicit Doubts(orders::Set& set) : set_(&set) {}

  // A reader of that kind has found it, or seen it leave.
  void on_presence(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                   bool there);
  // At `as_of` or later, its last message had that number. These two return whether a review is
  // due.
  bool on_count(Instant now, PublisherId id, std::uint64_t number, Instant as_of);
  bool on_word(Instant now, PublisherId id, std::uint64_t number);
  // Packets for the reliable readers, or for the others, were dropped after `since`.
  void on_drops(Instant now, Instant since, bool reliable);
  void on_pause(Instant now);  // As it ends.
  // Each publisher that the old ones had counts as there, until a new one sees it leave.
  void on_new_readers(Instant now);

  // Returns whether the robot must stand.
  bool review(const Attention& attention);
  // Those on which a publisher in doubt would tell its count, if it were asked.
  [[nodiscard]] std::set<std::string> topics_to_ask() const;

  // The lost messages whose stops a person has released. load() throws as JSON does.
  [[nodiscard]] nlohmann::json save() const;
  void load(const nlohmann::json& saved);
  bool take_change() { return std::exchange(changed_, false); }

 private:
  struct Publisher {
    std::string topic;  // Empty until it is found. Its packets may come first.
    bool reliable = false;
    std::set<QosLevel> readers;  // Those that have it now.
    bool was_lost = false;       // By any reader, ever.
    Instant there_until = kLongAgo;
    std::uint64_t written = 0;
    std::uint64_t heard = 0;
    std::uint64_t released = 0;  // Those up to this one count as heard.
    Instant counted_at = kLongAgo;
    Instant doubted_at = kLongAgo;
    Instant stands_from = kNever;  // The robot does, for this publisher's sake.
    Instant stops_from = kNever;
    std::optional<std::uint64_t> imposed;  // What `written` was when its stop was last imposed.

    [[nodiscard]] bool is_counted() const { return counted_at >= doubted_at; }
    [[nodiscard]] bool is_known() const { return is_counted() && heard >= written; }
    void doubt(Instant at, Instant stand_by, Instant stop_by);
    bool settle(Instant now);
  };

  [[nodiscard]] static orders::Key key_of(PublisherId id);
  Publisher& find(PublisherId id);
  void impose(PublisherId id, Publisher& publisher);

  orders::Set* set_;
  Publishers<Publisher> publishers_;
  bool changed_ = false;
  Instant last_loss_;  // A count from before this shows nothing of a publisher that is found later.
};

}  // namespace leash::ros
