// What the publishers of one stop topic add up to. docs/ros.md gives the rules.
#pragma once

#include <cstddef>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <utility>

#include "ros/publishers.h"

namespace leash::ros {

// A publisher is *watched* while its death would be seen within a second, and is a *source* once it
// has said false while watched. The robot needs as many watched sources as have ever run side by
// side, so one that is lost is made up for only by itself or by a new one. `now` never falls.
class StopTopic {
 public:
  // Every state but the first holds the robot.
  enum class State : std::uint8_t { kClear, kUnheard, kSourceLost, kUnwatched, kPressed, kLatched };

  // Whether a stop by hand stood before a restart. It overrules what load() says.
  void inherit(bool stopped);

  void on_word(Instant now, const Origin& origin, bool stop);
  void on_presence(Instant now, PublisherId id, QosLevel reader, Presence presence);
  // The readers are gone, so each publisher has to be found, and to speak, again.
  void forget_publishers(Instant now);

  // A person's acts. Neither overrides a publisher that is there and says true, or is not watched.
  void unlatch();
  void do_without_lost_sources(Instant now);

  State review(Instant now);
  // With no further word, a topic that was clear at the last review holds the robot after this.
  [[nodiscard]] Instant clear_until() const { return clear_until_; }
  // A publisher that is no source has said true, and nobody has released that.
  [[nodiscard]] bool stopped_by_hand() const;
  // When the last stop by hand began, or its command exited, and when a source was last lost.
  [[nodiscard]] Instant stopped_at() const { return stopped_at_; }
  [[nodiscard]] Instant lost_at() const { return lost_at_; }
  [[nodiscard]] bool is_source(PublisherId id) const {
    return publishers_.contains(id) && publishers_.at(id).is.source;
  }
  // One that does not repeat itself has let its lease lapse.
  [[nodiscard]] bool awaits_lease() const;

  // As in ChoiceTopic.
  [[nodiscard]] nlohmann::json save() const;
  void load(const nlohmann::json& saved);
  bool take_change() { return std::exchange(changed_, false); }

 private:
  // All that a restart keeps of a publisher.
  struct Traits {
    bool source = false;
    bool repeater = false;  // Its repeats are timed, whatever lease it offers.
    bool by_hand = false;
    bool operator==(const Traits&) const = default;
  };
  // What holds only until the publisher leaves.
  struct Visit {
    Instant since;
    std::optional<bool> stop;
    Instant repeats_since;
    int same_words = 0;
    Instant expected_by = Instant::min();         // Its next word, if it repeats itself.
    QosLevel vouched_by = QosLevel::kBestEffort;  // The best reader that has found it.
    Instant leased_from = kNever;
    bool lapsed = false;
  };
  struct Publisher {
    Traits is;
    Traits saved;
    std::uint64_t number = 0;  // Of its last message.
    std::int64_t written_ns = 0;
    std::optional<Visit> visit;
    // It is known to have run for all of this time.
    Instant since = kNever;
    Instant alive_at = Instant::min();
    Instant heard_at = Instant::min();
    bool counted = false;  // It has said false since the restart.
    bool waived = false;   // A person does without it.
    bool missed = true;    // It was not watched at the last review.

    [[nodiscard]] bool leased(Instant now) const;
    [[nodiscard]] bool watched(Instant now) const;
    [[nodiscard]] bool says_true() const;
  };

  Publisher& find(PublisherId id);
  void come_back(Publisher& source, Instant now) const;
  void count_sources(Instant now);
  [[nodiscard]] std::size_t most_side_by_side(bool (*counts)(const Publisher&)) const;
  [[nodiscard]] State state_of(const Publisher& publisher, Instant now) const;

  Publishers<Publisher> publishers_;
  std::size_t needed_ = 1;
  std::size_t most_seen_ = 0;  // Since the restart. The next one needs them all again.
  std::size_t inherited_ = 1;
  bool waived_before_ = false;  // The restart.
  bool waived_ = false;
  Instant stopped_at_ = Instant::min();
  Instant lost_at_ = Instant::min();
  Instant clear_until_ = kNever;
  bool changed_ = false;
};

}  // namespace leash::ros
