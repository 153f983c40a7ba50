#include "ros/order_topic.h"

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <ranges>
#include <tuple>

namespace leash::ros {
namespace {

// A word that comes again after this much silence may be meant anew. Nothing is lifted on that.
constexpr Duration kMeantAgainAfter = 3s;
// One that has repeated a word for this long is expected to go on.
constexpr Duration kSteadyAfter = 1s;
// A node that is cut off for longer is given up for lost, and then found anew.
constexpr Duration kLongestUnseenCut = 20s;

}  // namespace

nlohmann::json OrderTopic::save_publishers() const {
  nlohmann::json saved = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    const auto [last, highest] = publisher.sequence.stamps();
    saved.push_back({{"id", id},
                     {"word", publisher.word},
                     {"standing", publisher.standing},
                     {"repeats", publisher.repeats},
                     {"last_ns", last},
                     {"highest_ns", highest}});
  }
  return saved;
}

void OrderTopic::load_publishers(const nlohmann::json& saved) {
  for (const nlohmann::json& entry : saved) {
    publishers_[entry.at("id")] = {
        .sequence = Sequence({entry.at("last_ns"), entry.at("highest_ns")}),
        .word = entry.at("word"),
        .standing = entry.at("standing"),
        .inherited = true,
        .repeats = entry.at("repeats"),
        .given_ns = entry.at("id") == PublisherId{} ? std::numeric_limits<std::int64_t>::max()
                                                    : entry.at("last_ns").get<std::int64_t>()};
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
  const std::int64_t last_ns = speaker.sequence.stamps().last;
  Hearing hearing{speaker, speaker.sequence.take(now, origin, word)};
  if (hearing.place == Sequence::Place::kStray) return hearing;
  hearing.inherited = std::exchange(speaker.inherited, false);
  hearing.is_order = std::exchange(speaker.word, word) != word || !known;
  const Instant last_heard = speaker.heard_at;
  hearing.silence = now - std::max(last_heard, now - 1h);
  if (hearing.is_order || hearing.inherited) speaker.given_ns = origin.written_ns;
  if (hearing.is_order) {
    // What was saved of it may be out of date, so it may have changed its word before the restart.
    speaker.given_at =
        hearing.inherited && !attention.sure() ? Instant::min() : attention.heard_until();
    // If its repeats were lost for a while, it may have changed its word just after the last.
    if (speaker.steady_since != kNever && last_heard >= speaker.steady_since + kSteadyAfter &&
        (hearing.silence <= kLongestUnseenCut || origin.first)) {
      speaker.given_at = std::min(speaker.given_at, last_heard);
      speaker.given_ns = last_ns;
    }
    changed_ = true;
  }
  if (hearing.place == Sequence::Place::kNext) {
    speaker.heard_at = now;
    if (hearing.is_order || hearing.silence >= kMeantAgainAfter) speaker.steady_since = now;
  }
  if (origin.age) hearing.after = std::min(speaker.given_at, now - *origin.age);
  return hearing;
}

bool OrderTopic::review(Instant now) {
  bool in_doubt = false;
  for (Publisher& one : publishers_ | std::views::values) in_doubt |= one.sequence.review(now);
  return in_doubt;
}

// A stray has no time of its own, so only an order that is surely new ends it.
void OrderTopic::forget_strays() {
  for (Publisher& one : publishers_ | std::views::values) one.sequence.forget_strays();
}

void OrderTopic::set_standing(Publisher& publisher, bool standing) {
  changed_ |= std::exchange(publisher.standing, standing) != standing;
}

bool LimitTopic::is_to_be_saved(Instant now) {
  constexpr io::Rate kRate{.interval = 5s, .burst = 8};
  const bool may = !saves_.empty(now, kRate);
  if (!new_author_ && !(may && (changed_ || rationed_))) return false;
  if (may && changed_) saves_.take(now, kRate);
  rationed_ = saves_.empty(now, kRate);
  changed_ = new_author_ = false;
  return true;
}

nlohmann::json LimitTopic::save() const {
  return {{"publishers", save_publishers()}, {"author", author_}, {"rationed", rationed_}};
}

void LimitTopic::load(const nlohmann::json& saved) {
  load_publishers(saved.at("publishers"));
  author_ = saved.at("author");
  rationed_ = saved.at("rationed");
}

void LimitTopic::inherit(Instant now, Word word, bool complete) {
  const bool agrees = in_force() == word;
  for (Publisher& publisher : publishers_ | std::views::values) {
    publisher.standing &= agrees;
    if (!complete) publisher.stands_since = now;
  }
  if (agrees) return;
  Publisher& author = find(rationed_ ? author_ : PublisherId{});
  author.word = word;
  author.standing = true;
  author.stands_since = now;
}

bool LimitTopic::on_word(const Attention& attention, const Origin& origin, Word word) {
  const Hearing hearing = hear(attention, origin, word);
  if (hearing.place == Sequence::Place::kStray) return true;
  if (hearing.is_order) new_author_ |= std::exchange(author_, origin.publisher) != origin.publisher;
  for (Publisher& other : publishers_ | std::views::values) {
    if (&other == &hearing.speaker || other.stands_since >= hearing.after) continue;
    set_standing(other, false);
  }
  if (hearing.is_order && origin.age && attention.sure()) forget_strays();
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

nlohmann::json ChoiceTopic::save() const { return save_publishers(); }

ChoiceTopic::Verdict ChoiceTopic::on_word(const Attention& attention, const Origin& origin,
                                          Word word) {
  const Hearing hearing = hear(attention, origin, word);
  if (hearing.place == Sequence::Place::kStray) return Verdict::kRepeat;
  if (hearing.is_order && origin.age && attention.sure()) forget_strays();
  Publisher& speaker = hearing.speaker;
  // A restart loses what was obeyed, so the order that stood then is obeyed once more.
  const bool resumes = hearing.inherited && speaker.standing && word != 0;
  const bool again = !hearing.is_order && hearing.place == Sequence::Place::kNext;
  const bool late = hearing.silence >= kMeantAgainAfter;
  const bool parks_again = again && word == 0 && (late || !speaker.standing);
  if (again && (!late || speaker.standing)) changed_ |= !std::exchange(speaker.repeats, true);
  // A publisher that has never merely repeated itself may give its last word anew, but no repeat
  // ends a park.
  const bool anew = again && !speaker.repeats && !speaker.waiting && origin.age &&
                    attention.sure() && !is_parked();
  if (anew || parks_again) {
    choose(speaker, attention.now());
    return Verdict::kObey;
  }
  const bool asks = hearing.is_order || resumes;
  const Verdict if_not =
      asks || (again && late && !speaker.standing) ? Verdict::kPassedOver : Verdict::kRepeat;
  speaker.waiting |= asks;
  if (!speaker.waiting) return if_not;
  // Where the bridge cannot tell which came later, a park wins, and then the later stamp.
  // A publisher that was not saved is newer than those that were, unless it has been forgotten.
  const bool forgets = publishers_.size() >= kMaxPublishers;
  const auto may_be_later = [&](const Publisher& other) {
    return &other != &speaker && other.standing && (!other.inherited || forgets) &&
           other.stands_since >= hearing.after &&
           (other.word == 0 || other.given_ns >= speaker.given_ns);
  };
  auto all = publishers_ | std::views::values;
  const auto later = std::ranges::find_if(all, may_be_later);
  if (word != 0 && later != all.end()) {
    set_standing(speaker, false);
    return if_not;
  }
  choose(speaker, attention.now());
  // It must still stand against what follows the park in an old history.
  if (later != all.end()) set_standing(*later, true);
  return Verdict::kObey;
}

// Its stamp is unknown, so it counts as the latest.
void ChoiceTopic::overrule(Instant now, bool parks) {
  Publisher& nobody = find({});
  changed_ |= std::exchange(nobody.word, parks ? 0 : 1) != (parks ? 0 : 1);
  nobody.inherited = false;
  nobody.given_ns = std::numeric_limits<std::int64_t>::max();
  choose(nobody, now);
  forget_strays();
}

bool ChoiceTopic::may_be_parked() const {
  return std::ranges::any_of(publishers_ | std::views::values, [](const Publisher& publisher) {
    return publisher.sequence.at_worst(1) == 0;
  });
}

bool ChoiceTopic::is_parked() const {
  return std::ranges::any_of(publishers_ | std::views::values, [](const Publisher& publisher) {
    return publisher.standing && publisher.word == 0;
  });
}

void ChoiceTopic::choose(Publisher& chosen, Instant now) {
  for (Publisher& publisher : publishers_ | std::views::values) {
    set_standing(publisher, &publisher == &chosen);
  }
  chosen.waiting = false;
  chosen.stands_since = now;
}

}  // namespace leash::ros
