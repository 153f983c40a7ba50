#include "ros/stop_topic.h"

#include <algorithm>
#include <utility>

namespace leash::ros {
namespace {

// DDS takes 10 s or more to notice a node that was killed, so that is never taken for a hand.
constexpr Duration kLongestHand = 8s;
// It takes 20 s at most, and a node that was started meanwhile is the dead one's successor.
constexpr Duration kSuccession = 30s;
// A last word may be handed over just after the news that its publisher has left.
constexpr Duration kLastWordWait = 100ms;
// A publisher repeats itself if it says the same this often, for this long, at no longer gaps.
constexpr int kRepeats = 3;
constexpr Duration kRepeatsFor = 1s;
constexpr Duration kLongestGap = 2500ms;
constexpr Duration kLeastPatience = 500ms;

}  // namespace

void StopTopic::Publisher::note_rhythm(Instant now, bool word) {
  const Duration gap = now - std::exchange(spoke_at, now);
  if (std::exchange(stop, word) != word || gap > kLongestGap) {
    repeats = 0;
    repeats_since = now;
    longest_gap = {};
    return;
  }
  repeats = std::min(repeats + 1, kRepeats);
  longest_gap = std::max(longest_gap, gap);
  if (repeats < kRepeats || now - repeats_since < kRepeatsFor) return;
  patience = std::max(3 * longest_gap, kLeastPatience);
  source = true;
  // One hiccup must not lengthen the patience for good.
  repeats = 0;
  repeats_since = now;
  longest_gap = {};
}

void StopTopic::on_word(Instant now, Origin origin, bool stop) {
  Publisher& speaker = publishers_[origin.publisher];
  // Each reader that matches brings a copy, and a lesser reader's may be out of date.
  if (origin.delivery < speaker.delivery) return;
  if (std::exchange(speaker.delivery, origin.delivery) != origin.delivery) speaker.repeats = -1;
  if (!speaker.stop) {
    speaker.since = now;
    for (auto& [id, other] : publishers_) other.replaced = other.silent;
  }
  speaker.note_rhythm(now, stop);
  speaker.silent = speaker.replaced = false;
  if (!stop && speaker.since >= vacant_since_) vacancy_ = State::kClear;
}

void StopTopic::on_presence(Instant now, PublisherId id, Presence presence) {
  if (presence == Presence::kLeft && !publishers_.contains(id)) return;
  Publisher& publisher = publishers_.try_emplace(id, Publisher{.since = now}).first->second;
  switch (presence) {
    case Presence::kAlive:
      publisher.silent = publisher.replaced = false;
      break;
    case Presence::kUnresponsive:
      fall_silent(now, publisher);
      break;
    case Presence::kLeft:
      publisher.left_at = now;
  }
}

void StopTopic::forget_publishers(Instant now) {
  for (auto& [id, publisher] : std::exchange(publishers_, {})) {
    publisher.source |= publisher.left_at == kNever && !publisher.stop.value_or(false);
    publisher.left_at = std::min(publisher.left_at, now);
    settle(now, publisher);
  }
}

StopTopic::State StopTopic::review(Instant now) {
  State state = State::kClear;
  for (auto entry = publishers_.begin(); entry != publishers_.end();) {
    Publisher& publisher = entry->second;
    if (publisher.left_at <= now - kLastWordWait) {
      settle(now, publisher);
      entry = publishers_.erase(entry);
      continue;
    }
    if (publisher.patience && now - publisher.spoke_at > *publisher.patience) {
      fall_silent(now, publisher);
    }
    if (publisher.silent) {
      if (!publisher.replaced) state = std::max(state, State::kSourceLost);
    } else if (publisher.stop.value_or(false)) {
      state = State::kPressed;
    }
    ++entry;
  }
  return stopped_by_hand_ ? State::kStoppedByHand : std::max(state, vacancy_);
}

bool StopTopic::has_quiet_source(Instant now) const {
  return std::ranges::any_of(publishers_, [&](const auto& entry) {
    const Publisher& publisher = entry.second;
    return publisher.stop && !publisher.patience && now - publisher.since > kLongestHand;
  });
}

void StopTopic::fall_silent(Instant now, Publisher& publisher) {
  if (std::exchange(publisher.silent, true)) return;
  publisher.source = true;
  publisher.replaced = std::ranges::any_of(publishers_, [&](const auto& entry) {
    const Publisher& other = entry.second;
    return other.stop && !other.silent && other.left_at == kNever &&
           other.since > std::max(publisher.spoke_at, now - kSuccession);
  });
}

void StopTopic::settle(Instant now, Publisher& leaver) {
  if (leaver.source || leaver.left_at - leaver.since > kLongestHand) {
    fall_silent(now, leaver);
    if (leaver.replaced) return;
    vacancy_ = State::kSourceLost;
    vacant_since_ = now;
  } else if (leaver.spoke_at >= last_hand_at_) {
    last_hand_at_ = leaver.spoke_at;
    // A word that never arrived may have been a stop.
    stopped_by_hand_ = leaver.stop.value_or(true);
    if (!stopped_by_hand_) ++releases_by_hand_;
  }
}

}  // namespace leash::ros
