#include "ros/orders/stop_topic.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <tuple>
#include <utility>

namespace leash::ros {
namespace {

using orders::Effect;
using orders::Source;

// A publisher repeats itself once it has said one word for this long, at gaps no longer than
// this. It is missed after three gaps, within these bounds.
constexpr Duration kRepeatsFor = 200ms;
constexpr Duration kLongestGap = 600ms;
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 900ms;
// Two nodes share a topic once both have spoken for this long. A dead node's last words may be read
// just after its successor's first.
constexpr Duration kLeastOverlap = 100ms;
// A newcomer holds the robot too, but is not blamed for this long.
constexpr Duration kGrace = 1s;

std::string_view words_for(StopTopic::State state) {
  if (state == StopTopic::State::kPressed) return "says true";
  if (state == StopTopic::State::kUnheard) return "has only just been found";
  return state == StopTopic::State::kRemote ? "is on another computer" : "does not repeat false";
}

}  // namespace

StopTopic::Publisher& StopTopic::find(PublisherId id) {
  return find_or_add(publishers_, id, [](const Publisher& publisher) {
    return std::tuple(publisher.visit.has_value(), publisher.heard_at);
  });
}

orders::Key StopTopic::hand(PublisherId id) const {
  return {Source::kHand, Effect::kStop, name_ + " " + to_hex(id)};
}

void StopTopic::stop_by_hand(PublisherId id, std::uint64_t number) {
  set_->impose(hand(id), {.serial = number, .about = "on " + name_});
}

bool StopTopic::stopped_by_hand() const {
  return std::ranges::any_of(set_->all(), [this](const orders::Restraint& one) {
    return one.key.source == Source::kHand && one.key.owner.starts_with(name_ + " ");
  });
}

void StopTopic::stop_for_sharing() {
  set_->impose({Source::kSharedTopic, Effect::kStop, name_}, {.about = "on " + name_});
}

void StopTopic::on_word(Instant now, const Origin& origin, bool stop) {
  Publisher& speaker = find(origin.publisher);
  const bool copy = origin.number == speaker.number;
  // A copy may be handed over after its publisher has left, and after a release.
  if (origin.number < speaker.number || (copy && !speaker.visit)) return;
  speaker.number = origin.number;
  speaker.remote = origin.other_computer.has_value();
  if (stop && !speaker.says_true()) {
    speaker.is_node &= speaker.watched(now);
    if (speaker.is_hand()) stop_by_hand(origin.publisher, origin.number);
  }
  // Nothing shows how long a radio has held a false back.
  if (!stop && !speaker.remote) set_->withdraw(hand(origin.publisher), origin.number);
  if (!speaker.visit) return;
  Visit& visit = *speaker.visit;
  const bool same = std::exchange(visit.stop, stop) == stop;
  if (!copy) {
    visit.is_repeat = same;
    visit.word_before = speaker.heard_at;
  }
  // After a step of the wall clock, only one reader's copy may show when it was sent.
  const Instant said = speaker.heard_at =
      std::max({speaker.heard_at, origin.alive_at(now), now - 1h});
  const Duration gap = said - std::max(visit.word_before, said - 1h);
  if (gap > kLongestGap || (!visit.is_repeat && said > visit.expected_by)) {
    visit.repeats_since = said;
  }
  if (said - visit.repeats_since < kRepeatsFor) return;
  visit.expected_by =
      std::max(visit.expected_by, said + std::clamp(3 * gap, kLeastPatience, kMostPatience));
  speaker.is_node |= !stop && visit.is_repeat && speaker.watched(now);
}

void StopTopic::on_presence(Instant now, PublisherId id, bool there) {
  Publisher& publisher = find(id);
  if (there == publisher.visit.has_value()) return;
  if (there) {
    publisher.visit = Visit{.since = now, .repeats_since = now};
    return;
  }
  // A word that never arrived may have been a stop. And a release that was given while the command
  // ran must not count now.
  if (publisher.is_hand() && publisher.visit->stop != false) stop_by_hand(id, publisher.number);
  publisher.visit.reset();
}

void StopTopic::forget_publishers() {
  for (auto& [id, publisher] : publishers_) {
    if (publisher.is_hand() && publisher.says_true()) stop_by_hand(id, publisher.number);
    publisher.visit.reset();
  }
}

bool StopTopic::is_shared(Instant now) const {
  const auto all = publishers_ | std::views::values;
  const auto runs = [&](const Publisher& one) { return one.is_node && one.watched(now); };
  return std::ranges::any_of(all, [&](const Publisher& one) {
    return runs(one) && std::ranges::any_of(all, [&](const Publisher& other) {
             return &other != &one && runs(other) &&
                    std::max(one.visit->repeats_since, other.visit->repeats_since) +
                            kLeastOverlap <=
                        std::min(one.heard_at, other.heard_at);
           });
  });
}

StopTopic::State StopTopic::state_of(const Publisher& publisher, Instant now) const {
  if (!publisher.visit) return State::kClear;
  if (!publisher.is_hand() && !publisher.watched(now)) {
    // DDS takes up to 20 s to notice a death. Its true stands until a successor speaks for it.
    const auto succeeds = [&](const Publisher& other) {
      return other.permits(now) && other.visit->since > publisher.heard_at;
    };
    const bool stands =
        publisher.says_true() && std::ranges::none_of(publishers_ | std::views::values, succeeds);
    return stands ? State::kNodeLost : State::kClear;
  }
  if (publisher.says_true()) return State::kPressed;
  if (publisher.permits(now)) return State::kClear;
  if (now < publisher.visit->since + kGrace) return State::kUnheard;
  return publisher.remote ? State::kRemote : State::kUnwatched;
}

StopTopic::State StopTopic::review(Instant now) {
  // Which of the two is missing later could not be told, so the stop outlasts the sharing.
  const bool was_shared = std::exchange(shared_, is_shared(now));
  if (was_shared != shared_ ||
      (shared_ && set_->find({Source::kSharedTopic, Effect::kStop, name_}) == nullptr)) {
    stop_for_sharing();
  }
  State state = State::kClear;
  clear_until_ = kNever;
  for (const auto& [id, publisher] : publishers_) {
    if (publisher.is_hand() && publisher.says_true() && set_->find(hand(id)) == nullptr) {
      stop_by_hand(id, publisher.number);
    }
    state = std::max(state, state_of(publisher, now));
    if (publisher.permits(now)) clear_until_ = std::min(clear_until_, publisher.visit->expected_by);
  }
  const bool has_node = clear_until_ != kNever;
  had_node_ |= has_node;
  waived_ &= !has_node;
  const bool missing = !has_node && !waived_;
  set_->keep({Source::kStopNode, Effect::kStop, name_}, state != State::kClear,
             {.about = fmt::format("on {}, which {}", name_, words_for(state))});
  set_->keep({Source::kNoStopNode, Effect::kStop, name_}, missing, {.about = "on " + name_});
  if (!missing) return state;
  return std::max(state, had_node_ ? State::kNodeLost : State::kUnheard);
}

void StopTopic::load_0_4_0(const nlohmann::json& saved, bool stopped) {
  if (saved.at("sources") > 1) stop_for_sharing();
  for (const nlohmann::json& entry : saved.at("publishers")) {
    if (stopped && entry.at("by_hand")) stop_by_hand(entry.at("id"), entry.at("number"));
  }
}

}  // namespace leash::ros
