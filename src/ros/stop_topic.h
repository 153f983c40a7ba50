// What the publishers of one stop topic add up to. docs/ros.md gives the rules.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <map>
#include <optional>

#include "guard/units.h"
#include "ros/origin.h"

namespace leash::ros {

// A publisher is *watched* while its death would be seen within a second. The robot drives only
// while every publisher is watched and says false. `now` never falls.
class StopTopic {
 public:
  // Every state but the first holds the robot.
  enum class State : std::uint8_t { kClear, kUnheard, kSourceLost, kUnwatched, kPressed, kLatched };

  // The topic starts out held: a stop may have been pressed before now.
  explicit StopTopic(bool latched) : latched_(latched) {}

  void on_word(Instant now, Origin origin, bool stop);
  void on_presence(Instant now, PublisherId id, Presence presence);
  // The readers are gone, so each source has to speak again.
  void forget_publishers(Instant now);

  // A person's acts. Neither overrides a publisher that is there and says true, or is not watched.
  void unlatch() { latched_ = false; }
  void do_without_lost_sources(Instant now);

  State review(Instant now);
  // With no further word, a clear topic holds the robot after this.
  [[nodiscard]] Instant clear_until() const;
  // There is a stop that nobody would repeat to a bridge that has restarted.
  [[nodiscard]] bool must_be_saved(Instant now) const;

 private:
  struct Publisher {
    Instant since;
    Instant alive_at = since;  // Its last word, or the last time that its lease vouched for it.
    std::optional<bool> stop;
    QosLevel delivery = QosLevel::kBestEffort;  // The best by which it has been heard.
    Instant repeats_since;
    Instant expected_by = Instant::min();  // Its next word, if it repeats itself.
    bool leased = false;
    bool source = false;   // It has said false while watched, so its true is no one-off.
    bool excused = false;  // A silent source that has a successor, or that a person does without.

    [[nodiscard]] bool watched(Instant now) const { return stop && (leased || now <= expected_by); }
  };

  void lose(Instant alive_at);

  std::map<PublisherId, Publisher> publishers_;
  boost::circular_buffer<PublisherId> left_{64};
  // Until a watched publisher comes that is newer than `vacant_since_`.
  State vacancy_ = State::kUnheard;
  Instant vacant_since_ = Instant::min();
  bool latched_;
};

}  // namespace leash::ros
