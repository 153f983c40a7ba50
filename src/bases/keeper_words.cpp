#include "bases/keeper_words.h"

#include <fmt/format.h>

#include <vector>

#include "base/time.h"

namespace leash::bases {
namespace {

std::string describe_round_trip(const keeper::Health& health) {
  if (health.round_trip == 0ms) return "it has answered no command";
  std::string took =
      fmt::format("the last round trip took {:.1f} ms", to_seconds(health.round_trip) * 1e3);
  if (!health.slow && health.round_trip <= guard::kLongestStall) return took;
  return fmt::format(
      "the link is too slow: {}, and must stay under {}, so use a faster line or take a buffer out "
      "of it",
      took, keeper::kLongestRoundTrip / 1.0ms);
}

std::string describe_limits(const leash_limits& theirs, const guard::Limits& ours) {
  if (!leash_limits_are_sound(&theirs)) {
    return fmt::format(
        "has limits that are not sound: each must be above 0, and clock_ppm at most {}",
        int{LEASH_KEEPER_MAX_CLOCK_PPM});
  }
  std::vector<std::string> pairs;
  for (const keeper::LimitPair& pair : keeper::pair_limits(theirs, ours)) {
    if (pair.agrees) continue;
    pairs.push_back(
        fmt::format("{} is {} there and {} here", pair.key, pair.keeper / 1e6, pair.config / 1e6));
  }
  return fmt::format("has other limits than the config: {}; change [limits] or the firmware",
                     fmt::join(pairs, ", "));
}

}  // namespace

std::string describe_trouble(const KeeperNews& news, const guard::Limits& limits,
                             KeeperSettings::Medium medium) {
  switch (news.trouble) {
    case keeper::Trouble::kNone:
      return "works now";
    case keeper::Trouble::kUnheard:
      return fmt::format(
          "does not answer; check its power, its cable, and that [keeper] suits its firmware{}",
          medium == KeeperSettings::Medium::kCan
              ? ". A burst of errors leaves the interface bus-off: take it down, and set it up "
                "with `restart-ms 100`"
              : "");
    case keeper::Trouble::kOtherVersion:
      return "speaks another version of the protocol; build its firmware with this release's "
             "leash_keeper.h";
    case keeper::Trouble::kOtherLimits:
      return describe_limits(*news.health.limits, limits);
    case keeper::Trouble::kOtherBoard:
      return "is taking commands from another program; stop that one";
    case keeper::Trouble::kWrongClock:
      return "has a clock that is further off than its clock_ppm says; check that it counts "
             "microseconds, and that its boot id differs at each start";
    case keeper::Trouble::kPoorLink:
      return "does not confirm its commands; " + describe_round_trip(news.health);
  }
  return {};
}

std::string describe_pace(const keeper::Health& health) {
  if (!health.slow) return "answers quickly enough now";
  return fmt::format("answers so late that a stall of under {} ms can stop the robot; {}",
                     guard::kLongestStall / 1ms, describe_round_trip(health));
}

std::optional<std::string> describe_losses(const keeper::Health& before,
                                           const keeper::Health& now) {
  static constexpr std::array<std::string_view, LEASH_TAKEN> kReasons{"damaged",
                                                                      "of an unknown kind",
                                                                      "from before its reset",
                                                                      "from another program",
                                                                      "out of order",
                                                                      "late",
                                                                      "valid for too long",
                                                                      "over its top speed"};
  std::vector<std::string> parts;
  if (const auto resets = now.resets - before.resets) {
    parts.push_back(resets == 1 ? "was reset" : fmt::format("was reset {} times", resets));
  }
  if (const auto unconfirmed = now.unconfirmed - before.unconfirmed) {
    parts.push_back(
        fmt::format("did not confirm {} of {} commands", unconfirmed, now.sent - before.sent));
  }
  for (std::size_t reason = 0; reason < kReasons.size(); ++reason) {
    if (const auto count = now.discarded[reason] - before.discarded[reason]) {
      parts.push_back(fmt::format("discarded {} as {}", count, kReasons[reason]));
    }
  }
  if (const auto damaged = now.damaged - before.damaged) {
    parts.push_back(fmt::format("sent {} that arrived damaged", damaged));
  }
  if (parts.empty()) return std::nullopt;
  return fmt::format("{}; {}", fmt::join(parts, ", "), describe_round_trip(now));
}

}  // namespace leash::bases
