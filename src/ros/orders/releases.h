// Tells a person's release from the repeats of one that was left running.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <utility>

#include "ros/dds/publishers.h"
#include "ros/orders/attention.h"
#include "ros/orders/sequence.h"

namespace leash::ros {

// No length of silence makes a repeat new, since a pause of either side looks just the same.
class Releases {
 public:
  enum class Verdict : std::uint8_t {
    kObey,
    kTooSoon,     // It may have been running since before the bridge could hear it.
    kDelayed,     // It may have been sent before what it would lift.
    kRepeat,      // On the heels of the last.
    kLateRepeat,  // Its sender may not know that it counts only once.
  };

  // `what` is one of the few releases that there are, and what it would lift began at `since`. An
  // empty one lets its publisher give each release once more.
  Verdict on_word(const Attention& attention, const Origin& origin, const std::string& what,
                  Instant since);

  // The number of its last message, or 0.
  [[nodiscard]] std::uint64_t last_of(PublisherId id) const {
    return publishers_.contains(id) ? publishers_.at(id).sequence.last().number : 0;
  }

  // As in ChoiceTopic.
  [[nodiscard]] nlohmann::json save(const SavedTimes& times) const;
  void load(const nlohmann::json& saved, const SavedTimes& times);
  bool take_change() { return std::exchange(changed_, false); }

 private:
  struct Publisher {
    Sequence sequence;
    // Each message from its last empty one to this has been heard. One that was lost after it may
    // have given any release.
    Sequence::Mark unbroken;
    std::map<std::string, std::uint64_t> given;  // Each with the number of its first message.
    bool delayed = false;  // Its last may yet count, if another reader shows it to be fresh.
    Instant heard_at = kLongAgo;
  };

  Publishers<Publisher> publishers_;
  bool changed_ = false;
};

}  // namespace leash::ros
