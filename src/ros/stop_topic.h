// What the publishers of one stop topic add up to. docs/ros.md gives the rules.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "guard/units.h"
#include "ros/origin.h"

namespace leash::ros {

// A publisher is a *source*, such as a scanner's node, or a *hand*: a command that says its word
// and exits. Which it was shows only when it leaves. `now` never falls.
class StopTopic {
 public:
  // Every state but the first holds the robot.
  enum class State : std::uint8_t { kClear, kUnheard, kSourceLost, kPressed, kStoppedByHand };

  // The topic starts out held: a stop may have been pressed before now.
  explicit StopTopic(bool stopped_by_hand) : stopped_by_hand_(stopped_by_hand) {}

  void on_word(Instant now, Origin origin, bool stop);
  void on_presence(Instant now, PublisherId id, Presence presence);
  // The readers are gone, so each source has to speak again.
  void forget_publishers(Instant now);

  // Also notices the sources that have fallen silent, so call it often.
  State review(Instant now);
  // A source does not repeat itself, so only DDS can tell that it has died.
  [[nodiscard]] bool has_quiet_source(Instant now) const;
  [[nodiscard]] bool stopped_by_hand() const { return stopped_by_hand_; }
  [[nodiscard]] std::uint64_t releases_by_hand() const { return releases_by_hand_; }

 private:
  struct Publisher {
    Instant since;  // Its first word, or until then its arrival.
    Instant spoke_at = since;
    std::optional<bool> stop;
    Delivery delivery = Delivery::kBestEffort;  // The best by which it has been heard.
    // Its latest run of the same word, at short gaps.
    int repeats = 0;
    Instant repeats_since;
    Duration longest_gap{};
    std::optional<Duration> patience;  // Once it is known to repeat itself.
    bool source = false;               // Known for certain.
    bool silent = false;
    bool replaced = false;  // Silent, and another has taken its place.
    Instant left_at = kNever;

    void note_rhythm(Instant now, bool word);
  };

  void fall_silent(Instant now, Publisher& publisher);
  void settle(Instant now, Publisher& leaver);

  std::map<PublisherId, Publisher> publishers_;
  State vacancy_ = State::kUnheard;  // Or kSourceLost, or kClear.
  Instant vacant_since_ = Instant::min();
  bool stopped_by_hand_;
  Instant last_hand_at_ = Instant::min();
  std::uint64_t releases_by_hand_ = 0;
};

}  // namespace leash::ros
