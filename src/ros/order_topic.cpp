#include "ros/order_topic.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <tuple>

namespace leash::ros {
namespace {

// A word that comes again after this much silence may be meant anew. Nothing is lifted on that.
constexpr Duration kMeantAgainAfter = 3s;

}  // namespace

nlohmann::json OrderTopic::save() const {
  nlohmann::json saved = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    const auto [last, highest] = publisher.sequence.stamps();
    saved.push_back({{"id", id},
                     {"word", publisher.word},
                     {"standing", publisher.standing},
                     {"last_ns", last},
                     {"highest_ns", highest}});
  }
  return saved;
}

void OrderTopic::load(const nlohmann::json& saved) {
  for (const nlohmann::json& entry : saved) {
    publishers_[entry.at("id")] = {
        .sequence = Sequence({entry.at("last_ns"), entry.at("highest_ns")}),
        .word = entry.at("word"),
        .standing = entry.at("standing"),
        .inherited = true,
        .given_ns = entry.at("last_ns")};
  }
}

OrderTopic::Publisher& OrderTopic::find(PublisherId id) {
  return find_or_add(publishers_, id, [](const Publisher& publisher) {
    return std::tuple(publisher.standing ? ~publisher.word : 0, publisher.heard_at);
  });
}

OrderTopic::Hearing OrderTopic::hear(const Attention& attention, const Origin& origin, Word word) {
  const Instant now = attention.now();
  const bool known = publishers_.contains(origin.publisher);
  Publisher& speaker = find(origin.publisher);
  Hearing hearing{speaker, speaker.sequence.take(now, origin, word)};
  if (hearing.place == Sequence::Place::kStray) return hearing;
  hearing.inherited = std::exchange(speaker.inherited, false);
  hearing.is_order = std::exchange(speaker.word, word) != word || !known;
  hearing.silence = now - std::max(std::exchange(speaker.heard_at, now), now - 1h);
  if (hearing.is_order || hearing.inherited) speaker.given_ns = origin.written_ns;
  if (hearing.is_order) {
    // What was saved of it may be out of date, so it may have changed its word before the restart.
    speaker.given_at =
        hearing.inherited && !attention.sure() ? Instant::min() : attention.heard_until();
    changed_ = true;
  }
  if (origin.age) hearing.after = std::min(speaker.given_at, now - *origin.age);
  return hearing;
}

void OrderTopic::set_standing(Publisher& publisher, bool standing) {
  changed_ |= std::exchange(publisher.standing, standing) != standing;
}

void LimitTopic::inherit(Instant now, Word word, bool complete) {
  const bool agrees = in_force() == word;
  for (Publisher& publisher : publishers_ | std::views::values) {
    publisher.standing &= agrees;
    if (!complete) publisher.stands_since = now;
  }
  if (!agrees) find({}) = {.word = word, .standing = true, .stands_since = now};
}

bool LimitTopic::on_word(const Attention& attention, const Origin& origin, Word word) {
  const Hearing hearing = hear(attention, origin, word);
  if (hearing.place == Sequence::Place::kStray) return true;
  for (Publisher& other : publishers_ | std::views::values) {
    if (&other == &hearing.speaker || other.stands_since >= hearing.after) continue;
    set_standing(other, false);
  }
  // A stray has no time of its own, so only a new order ends it.
  if (hearing.is_order && hearing.after > Instant::min() && attention.sure()) {
    for (Publisher& other : publishers_ | std::views::values) other.sequence.forget_strays();
  }
  if (hearing.place == Sequence::Place::kCopy && !hearing.is_order) return true;
  set_standing(hearing.speaker, true);
  hearing.speaker.stands_since = attention.now();
  return in_force() == word || (!hearing.is_order && hearing.silence < kMeantAgainAfter);
}

Word LimitTopic::in_force() const {
  Word word = free_;
  for (const Publisher& publisher : publishers_ | std::views::values) {
    word = publisher.sequence.at_worst(publisher.standing ? std::min(word, publisher.word) : word);
  }
  return word;
}

ChoiceTopic::Verdict ChoiceTopic::on_word(const Attention& attention, const Origin& origin,
                                          Word word) {
  const Hearing hearing = hear(attention, origin, word);
  if (hearing.place == Sequence::Place::kStray) return Verdict::kRepeat;
  Publisher& speaker = hearing.speaker;
  // A restart loses what was obeyed, so the order that stood then is obeyed once more.
  const bool resumes = hearing.inherited && speaker.standing && word != 0;
  const bool parks_again = word == 0 && hearing.place == Sequence::Place::kNext &&
                           !hearing.inherited && hearing.silence >= kMeantAgainAfter;
  const bool asks = hearing.is_order || resumes || parks_again;
  speaker.waiting |= asks;
  if (!speaker.waiting) return Verdict::kRepeat;
  // Where the bridge cannot tell which came later, a park wins, and then the later stamp.
  // A publisher that was not saved is newer than those that were, unless it has been forgotten.
  const bool forgets = publishers_.size() >= kMaxPublishers;
  const auto may_be_later = [&](const Publisher& other) {
    return &other != &speaker && other.standing && (!other.inherited || forgets) &&
           other.stands_since >= hearing.after &&
           (other.word == 0 || other.given_ns >= speaker.given_ns);
  };
  if (word != 0 && std::ranges::any_of(publishers_ | std::views::values, may_be_later)) {
    set_standing(speaker, false);
    return asks ? Verdict::kOlder : Verdict::kRepeat;
  }
  choose(speaker, attention.now());
  return Verdict::kObey;
}

void ChoiceTopic::overrule(Instant now) {
  Publisher& nobody = find({});
  nobody.inherited = false;
  choose(nobody, now);
}

void ChoiceTopic::choose(Publisher& chosen, Instant now) {
  for (Publisher& publisher : publishers_ | std::views::values) {
    set_standing(publisher, &publisher == &chosen);
  }
  chosen.waiting = false;
  chosen.stands_since = now;
}

}  // namespace leash::ros
