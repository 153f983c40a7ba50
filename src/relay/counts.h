// The events that a relay counts for its operators.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace leash::relay {

enum class Event : std::uint8_t {
  kMalformed,
  kAttached,
  kAlarm,
  kFrameReceived,
  kFrameRefused,
  kFrameShed,
  kDispatched,
  kProbed,
  kCancelled,
  kAnswerMissing,
  kAnswerInvalid,
  kAnswerStale,
  kAnswerRescued,
  kPlanSlowed,
  kPlanSent,
};

class Counts {
 public:
  void add(Event event) { ++counts_[static_cast<std::size_t>(event)]; }

  [[nodiscard]] std::map<std::string, std::uint64_t> by_name() const {
    std::map<std::string, std::uint64_t> named;
    for (std::size_t i = 0; i < kNames.size(); ++i) named.emplace(kNames[i], counts_[i]);
    return named;
  }

 private:
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"malformed", "attachments", "alarms", "frames_received", "frames_refused", "frames_shed",
       "requests", "probes", "cancels", "answers_missing", "answers_invalid", "answers_stale",
       "answers_rescued", "plans_slowed", "plans_sent"});
  static_assert(kNames.size() == static_cast<std::size_t>(Event::kPlanSent) + 1);

  std::array<std::uint64_t, kNames.size()> counts_{};
};

}  // namespace leash::relay
