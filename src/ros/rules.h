// What all the orders that come over ROS add up to. It has no clock, thread or disk of its own.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "guard/limits.h"
#include "ros/order_topic.h"
#include "ros/releases.h"
#include "ros/stop_topic.h"
#include "ros/strangers.h"

namespace leash::ros {

// Only a fresh, deliberate order lifts a stop, a hold or a limit. A stop topic's index is its place
// in the list of names. `now` never falls.
class Rules {
 public:
  // What outlasts a restart, besides the note.
  struct Restraints {
    std::vector<bool> stopped_by_hand;  // By topic.
    bool held = false;
    std::int32_t limit_um_s = guard::kNoSpeedLimit;
  };
  struct Verdict {
    Restraints restraints;
    std::vector<StopTopic::State> stops;
    bool catching_up = true;  // This holds the robot too.
    Instant until;            // With no further call, the robot must stop after this.
  };
  struct Pinning {
    std::optional<std::string> pin;  // To obey. It may be the one that stood before a restart.
    bool passed_over = false;
  };
  // What a release asks of the caller.
  enum class Release : std::uint8_t { kNothing, kDone, kClearFault };

  // It starts out deaf. `now` starts from zero with each `boot` of the computer.
  Rules(Instant now, std::vector<std::string> stop_topics, std::string boot = "");
  // The note may be empty, or older than the rest. If it cannot be read, nothing is known of the
  // sources of stops, and so the robot starts out stopped by hand.
  Result<> inherit(const Restraints& restraints, const Result<std::string>& note);

  // How far the wall clock is ahead of `now`. Give it before inherit(), and whenever it changes.
  void set_wall_lead(Duration lead);

  // Around the time for which there are no readers.
  void go_deaf(Instant now);
  void forget_publishers();
  void listen(Instant now);

  void on_stop(Instant now, std::size_t index, const Origin& origin, bool stop);
  void on_presence(Instant now, std::size_t index, PublisherId id, QosLevel reader,
                   Presence presence);
  // As in Strangers. Their stops count as the first topic's.
  void on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found);
  bool on_known(Instant now, PublisherId id, std::uint64_t number) {
    return strangers_.on_known(now, id, number);
  }
  Result<Release> on_release(Instant now, const Origin& origin, std::string_view what);
  // The base's fault, which the caller keeps, has just begun.
  void on_fault(Instant now) { fault_at_ = now; }
  // As in LimitTopic.
  bool on_hold(Instant now, const Origin& origin, bool hold);
  bool on_limit(Instant now, const Origin& origin, std::int32_t um_s);
  ChoiceTopic::Verdict on_instruction(Instant now, const Origin& origin, std::string_view text);
  // As in ChoiceTopic.
  bool on_task(Instant now, const Origin& origin, std::optional<Word> start);
  void on_effect(Instant now, const Origin& origin, ChoiceTopic::Effect effect);
  Pinning on_pin(Instant now, const Origin& origin, const std::string& json);
  void on_refused_pin(Instant now, const Origin& origin, const std::string& json);

  // Call it several times a second, and after each of the above.
  Verdict review(Instant now);
  [[nodiscard]] bool awaits_lease(std::size_t index) const { return stops_[index].awaits_lease(); }
  // Who gave which order, if that should be saved now.
  std::optional<std::string> take_note(Instant now);
  [[nodiscard]] std::string note() const;

 private:
  const Attention& look(Instant now);
  void load(const std::string& note);

  std::vector<std::string> names_;
  std::string boot_;
  Attention attention_;
  SavedTimes times_;
  bool wall_stepped_ = false;  // Since the last note.
  std::vector<StopTopic> stops_{names_.size()};
  Strangers strangers_;
  Releases releases_;
  LimitTopic hold_{1};
  LimitTopic limit_{guard::kNoSpeedLimit};
  ChoiceTopic instructions_;
  ChoiceTopic pins_;
  std::string pin_;
  bool pinned_ = false;     // Since the restart.
  bool noted_all_ = false;  // The last note was taken when every publisher had been heard.
  bool noted_stranger_ = false;
  Instant fault_at_ = Instant::min();
};

}  // namespace leash::ros
