// Tells a person's release from the repeats of one that was left running.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <utility>

#include "ros/attention.h"
#include "ros/publishers.h"

namespace leash::ros {

// No length of silence makes a repeat new, since a pause of either side looks just the same.
class Releases {
 public:
  enum class Verdict : std::uint8_t {
    kObey,
    kTooSoon,     // It may have been running since before the bridge could hear it.
    kRepeat,      // On the heels of the last.
    kLateRepeat,  // Its sender may not know that it counts only once.
  };

  // `what` is one of the few releases that there are.
  Verdict on_word(const Attention& attention, PublisherId id, const std::string& what);
  // That publisher may give each release once more.
  void rearm(PublisherId id) { changed_ |= publishers_.erase(id) > 0; }

  // As in OrderTopic.
  [[nodiscard]] nlohmann::json save() const;
  void load(const nlohmann::json& saved);
  bool take_change() { return std::exchange(changed_, false); }

 private:
  struct Publisher {
    std::set<std::string> given;
    Instant heard_at = Instant::min();
  };

  Publishers<Publisher> publishers_;
  bool changed_ = false;
};

}  // namespace leash::ros
