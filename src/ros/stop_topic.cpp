#include "ros/stop_topic.h"

#include <algorithm>
#include <utility>

namespace leash::ros {
namespace {

// A publisher repeats itself once it has spoken for this long, which a latched history does not
// take, at gaps no longer than this. It is missed after three gaps, within these bounds.
constexpr Duration kRepeatsFor = 200ms;
constexpr Duration kLongestGap = 600ms;
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 900ms;
// A newcomer holds the robot too, but is not blamed for this long.
constexpr Duration kGrace = 1s;

}  // namespace

void StopTopic::on_word(Instant now, Origin origin, bool stop) {
  // A last word may be handed over after the news that its publisher has left.
  if (std::ranges::count(left_, origin.publisher) > 0) {
    latched_ |= stop;
    return;
  }
  Publisher& speaker = publishers_.try_emplace(origin.publisher, now).first->second;
  // Each reader that matches brings a copy, and a lesser reader's may be out of date.
  if (origin.delivery < speaker.delivery) return;
  speaker.delivery = origin.delivery;
  const Duration gap = now - std::exchange(speaker.alive_at, now);
  if (!std::exchange(speaker.stop, stop) || gap > kLongestGap) speaker.repeats_since = now;
  if (now - speaker.repeats_since >= kRepeatsFor) {
    speaker.expected_by =
        std::max(speaker.expected_by, now + std::clamp(3 * gap, kLeastPatience, kMostPatience));
  }
  speaker.source |= !stop && speaker.watched(now);
  speaker.excused = false;
}

void StopTopic::on_presence(Instant now, PublisherId id, Presence presence) {
  if (presence == Presence::kLeft && !publishers_.contains(id)) return;
  Publisher& publisher = publishers_.try_emplace(id, now).first->second;
  if (std::exchange(publisher.leased, presence == Presence::kAliveOnShortLease)) {
    publisher.alive_at = std::max(publisher.alive_at, now - kShortLease);
  }
  publisher.source |= publisher.stop == false && publisher.watched(now);
  publisher.excused &= !publisher.leased;
  if (presence != Presence::kLeft) return;
  if (publisher.source) {
    if (!publisher.excused) lose(publisher.alive_at);
  } else if (publisher.stop == false) {
    // One that was found at about the same time is no successor.
    lose(std::min(now, publisher.alive_at + kGrace));
  } else {
    latched_ = true;  // A word that never arrived may have been a stop.
  }
  publishers_.erase(id);
  left_.push_back(id);
}

void StopTopic::forget_publishers(Instant now) {
  latched_ = must_be_saved(now);
  for (const auto& [id, publisher] : std::exchange(publishers_, {})) {
    if (!publisher.excused) lose(now);
  }
}

void StopTopic::lose(Instant alive_at) {
  vacancy_ = State::kSourceLost;
  vacant_since_ = std::max(vacant_since_, alive_at);
}

void StopTopic::do_without_lost_sources(Instant now) {
  vacancy_ = State::kClear;
  for (auto& [id, publisher] : publishers_) {
    publisher.excused |= publisher.source && !publisher.watched(now) && publisher.stop == false;
  }
}

StopTopic::State StopTopic::review(Instant now) {
  std::optional<Instant> newest;
  for (const auto& [id, publisher] : publishers_) {
    if (publisher.watched(now)) newest = std::max(newest, std::optional(publisher.since));
  }
  if (newest >= vacant_since_) vacancy_ = State::kClear;
  State state = latched_ ? State::kLatched : vacancy_;
  for (auto& [id, publisher] : publishers_) {
    if (publisher.source && !publisher.watched(now)) {
      publisher.excused |= newest > publisher.alive_at;
      if (!publisher.excused) state = std::max(state, State::kSourceLost);
    } else if (publisher.stop == true) {
      state = std::max(state, State::kPressed);
    } else if (!publisher.watched(now)) {
      state = std::max(state, now < publisher.since + kGrace ? State::kUnheard : State::kUnwatched);
    }
  }
  return state;
}

Instant StopTopic::clear_until() const {
  Instant until = kNever;
  for (const auto& [id, publisher] : publishers_) {
    if (!publisher.leased && !publisher.excused) until = std::min(until, publisher.expected_by);
  }
  return until;
}

bool StopTopic::must_be_saved(Instant now) const {
  return latched_ || std::ranges::any_of(publishers_, [&](const auto& entry) {
           const Publisher& publisher = entry.second;
           return publisher.stop == true && !publisher.source && !publisher.watched(now);
         });
}

}  // namespace leash::ros
