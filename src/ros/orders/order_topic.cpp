#include "ros/orders/order_topic.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <tuple>

namespace leash::ros {
namespace {

// A word that comes again after this much silence may be meant anew. Nothing is lifted on that.
constexpr Duration kMeantAgainAfter = 3s;
constexpr std::size_t kStartsKept = 32;
constexpr PublisherId kFleetManager{0, 1};  // No GUID begins with zeros.
}  // namespace

nlohmann::json OrderTopic::save_publishers(const SavedTimes& times) const {
  nlohmann::json saved = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    saved.push_back({{"id", id},
                     {"word", publisher.word},
                     {"standing", publisher.standing},
                     {"since", times.save(publisher.stands_since)},
                     {"repeats", publisher.repeats},
                     {"fulfilled", publisher.fulfilled},
                     {"messages", publisher.sequence.save(times)}});
    for (const Start& start : publisher.starts) {
      saved.back()["starts"].push_back({start.word, start.given.save(times), start.overtaken});
    }
  }
  return saved;
}

void OrderTopic::load_publishers(const nlohmann::json& saved, const SavedTimes& times) {
  for (const nlohmann::json& entry : saved) {
    Publisher& publisher = publishers_[entry.at("id")];
    publisher = {.word = entry.at("word"),
                 .standing = entry.at("standing"),
                 .inherited = true,
                 .repeats = entry.at("repeats"),
                 .fulfilled = entry.value("fulfilled", false),
                 .stands_since = times.load_latest(entry.at("since"))};
    publisher.sequence.load(entry.at("messages"), times);
    for (const nlohmann::json& start : entry.value("starts", nlohmann::json::array())) {
      publisher.starts.push_back(
          {start.at(0), Sequence::Mark::load(start.at(1), times), start.at(2)});
    }
    publisher.ordered_in = publisher.sequence.last().number;
  }
}

OrderTopic::Publisher& OrderTopic::find(PublisherId id) {
  return find_or_add(publishers_, id, [](const Publisher& publisher) {
    return std::tuple(publisher.standing ? ~publisher.word : 0, publisher.heard_at);
  });
}

OrderTopic::Hearing OrderTopic::hear(const Attention& attention, const Origin& origin, Word word) {
  const Instant now = attention.now();
  Publisher& speaker = find(origin.publisher);
  Hearing hearing{speaker, speaker.sequence.take(origin, word)};
  if (hearing.place == Sequence::Place::kOlder) return hearing;
  hearing.inherited = std::exchange(speaker.inherited, false);
  hearing.is_order = std::exchange(speaker.word, word) != word ||
                     speaker.sequence.changed_after() >= speaker.ordered_in;
  hearing.silence = now - std::max(speaker.heard_at, now - 1h);
  if (hearing.place == Sequence::Place::kNext) speaker.heard_at = now;
  if (hearing.is_order) {
    speaker.ordered_in = origin.number;
    speaker.ordered_after = attention.heard_until();
    changed_ = true;
  }
  // A clock may have stepped since such a message was stamped.
  const bool history =
      origin.delivery == QosLevel::kLatched && origin.sent < now - Attention::kCatchUp;
  if (!history) hearing.after = std::min(speaker.ordered_after, speaker.sequence.given().sent);
  return hearing;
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

nlohmann::json LimitTopic::save(const SavedTimes& times) const {
  return {{"publishers", save_publishers(times)}, {"author", author_}, {"rationed", rationed_}};
}

void LimitTopic::load(const nlohmann::json& saved, const SavedTimes& times) {
  load_publishers(saved.at("publishers"), times);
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
  if (hearing.place == Sequence::Place::kOlder) return false;
  const bool is_news = hearing.is_order || (hearing.place == Sequence::Place::kNext &&
                                            hearing.silence >= kMeantAgainAfter);
  if (origin.other_computer) {
    // What it said to 0.4.0 was counted with this computer's words.
    if (hearing.place == Sequence::Place::kNext) set_standing(hearing.speaker, false);
    return is_news;
  }
  const bool binds_again = hearing.place == Sequence::Place::kNext && word < in_force();
  if (hearing.is_order || binds_again) {
    new_author_ |= std::exchange(author_, origin.publisher) != origin.publisher;
  }
  for (Publisher& other : publishers_ | std::views::values) {
    if (&other == &hearing.speaker || other.stands_since >= hearing.after) continue;
    set_standing(other, false);
  }
  if (hearing.place == Sequence::Place::kCopy && !hearing.is_order) return false;
  set_standing(hearing.speaker, true);
  hearing.speaker.stands_since = attention.now();
  return is_news;
}

void LimitTopic::lift() {
  for (Publisher& publisher : publishers_ | std::views::values) set_standing(publisher, false);
}

Word LimitTopic::in_force() const {
  Word word = free_;
  for (const Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.standing) word = std::min(word, publisher.word);
  }
  return word;
}

nlohmann::json ChoiceTopic::save(const SavedTimes& times) const { return save_publishers(times); }

ChoiceTopic::Verdict ChoiceTopic::on_word(const Attention& attention, const Origin& origin,
                                          Word word, Claim claim) {
  const Publisher was = find(origin.publisher);
  const Hearing hearing = hear(attention, origin, word);
  if (hearing.place == Sequence::Place::kOlder) return Verdict::kRepeat;
  Publisher& speaker = hearing.speaker;
  const bool again = !hearing.is_order && hearing.place == Sequence::Place::kNext;
  // A restart loses what was obeyed, so the order that stood then is obeyed once more.
  const bool resumes =
      hearing.inherited && speaker.standing && word != 0 && !(again && speaker.fulfilled);
  const bool late = hearing.silence >= kMeantAgainAfter;
  const bool parks_again = again && word == 0 && (late || !speaker.standing || by_task_);
  const bool in_force = speaker.standing && (word == 0 || !claim.idle);
  if (again && (!late || in_force)) changed_ |= !std::exchange(speaker.repeats, true);
  // A publisher that has never merely repeated itself may give its last word anew, but no repeat
  // ends a park.
  const bool anew = again && !speaker.repeats && !speaker.waiting && attention.sure() &&
                    !is_parked() && origin.number == was.sequence.last().number + 1 &&
                    !is_overtaken(origin, claim, speaker.sequence.last(), origin.sent);
  // Even a park that leaves nothing to do comes after whatever is on its way.
  if (anew || (again && word == 0)) {
    choose(speaker, attention.now(), speaker.sequence.given().sent);
    return anew || parks_again ? Verdict::kObey : Verdict::kRepeat;
  }
  const bool asks = hearing.is_order || resumes;
  const Verdict if_not =
      asks || (again && late && !in_force) ? Verdict::kPassedOver : Verdict::kRepeat;
  speaker.waiting |= asks;
  if (!speaker.waiting) return if_not;
  if (word != 0 && is_overtaken(origin, claim, speaker.sequence.given(), hearing.after)) {
    speaker.waiting = !origin.other_computer;
    set_standing(speaker, false);
    // Its own park has not ended, though that is no longer its word.
    if (was.standing && was.word == 0) {
      find({}) = {.standing = true, .stands_since = attention.now()};
    }
    return if_not;
  }
  choose(speaker, attention.now(), speaker.sequence.given().sent);
  return Verdict::kObey;
}

void ChoiceTopic::on_refused(Instant now, const Origin& origin, Word word) {
  Publisher& speaker = find(origin.publisher);
  speaker.sequence.take(origin, word);
  speaker.heard_at = now;
}

// Where the bridge cannot tell which came later, a park wins, and then the later stamp.
bool ChoiceTopic::is_overtaken(const Origin& origin, Claim claim, const Sequence::Mark& given,
                               Instant after) const {
  if (claim.names_last) return false;
  const PublisherId id = origin.publisher;
  for (const auto& [other_id, other] : publishers_) {
    if (other_id == id || !other.standing) continue;
    const bool parks = other.word == 0;
    if (claim.lasts && (origin.other_computer || claim.names_older)) return true;
    // A restart has ended any other task, so an unheard one replaces nothing. But a publisher that
    // was heard before it may have been forgotten.
    if (other.inherited && !parks && publishers_.size() < kMaxPublishers) continue;
    if (claim.names_older) return true;
    if (other.stands_since < after) continue;
    if (origin.other_computer) {
      // A task that has ended leaves nothing to undo, unless a park ended it.
      if (!claim.idle || is_parked()) return true;
      continue;
    }
    const Sequence::Mark& its = parks ? other.sequence.last() : other.sequence.first();
    // One node's stamps order its messages, however soon one follows another.
    // After a step of its clock, they disagree with the dates.
    const bool is_earlier = its.written_ns < given.written_ns && its.sent < given.sent + 10ms;
    if (node_of(other_id) == node_of(id) && is_earlier) continue;
    if (parks) {
      if (!other.inherited || other.stands_since >= given.sent) return true;
      continue;
    }
    // Of two that were found together, neither has had its earlier messages heard.
    const Publisher& speaker = publishers_.at(id);
    const bool together = speaker.waiting && other.stands_since >= speaker.ordered_after;
    const Sequence::Mark& own = speaker.sequence.first();
    const bool dated = its.sent != kLongAgo && own.sent != kLongAgo;
    const bool is_later = dated ? its.sent >= own.sent : its.written_ns >= own.written_ns;
    if (together ? is_later : other.stands_since >= given.sent) return true;
  }
  return false;
}

// A dispatcher sends its tasks until they are answered, so after a loss, any of those that follow
// may be a repeat.
bool ChoiceTopic::on_task(Instant now, const Origin& origin, std::optional<Word> start,
                          Claim claim) {
  Publisher& speaker = find(origin.publisher);
  const Sequence::Mark last = speaker.sequence.last();
  speaker.sequence.take(origin, origin.number);
  speaker.heard_at = now;
  if (origin.number != last.number + 1) {
    if (origin.sent > speaker.resends_until) {
      speaker.lost_from = last.number == 0 ? speaker.sequence.given() : last;
    }
    speaker.resends_until = now + kMeantAgainAfter;
  }
  speaker.starting = start;
  if (!start) return !claim.names_older;
  auto known = find_start(speaker);
  if (known == speaker.starts.end()) {
    if (speaker.starts.size() == kStartsKept) speaker.starts.erase(speaker.starts.begin());
    known = speaker.starts.insert(speaker.starts.end(),
                                  {*start, task_given(speaker), false, origin.number});
  }
  if (known->overtaken && !claim.names_last) return false;
  // Its own park may be later too, since a task is sent until it is answered.
  const bool before_own_park =
      origin.other_computer ? !claim.parks && is_parked()
                            : known->heard_in != 0 && known->given.number < speaker.parked_in;
  known->overtaken = claim.names_older || (before_own_park && !claim.names_last) ||
                     is_overtaken(origin, claim, known->given, known->given.sent);
  changed_ |= known->overtaken;
  return !known->overtaken;
}

std::vector<OrderTopic::Start>::iterator ChoiceTopic::find_start(Publisher& speaker) {
  return std::ranges::find(speaker.starts, speaker.starting, &Start::word);
}

Sequence::Mark ChoiceTopic::task_given(const Publisher& speaker) {
  const Sequence::Mark& given = speaker.sequence.given();
  const bool resent = speaker.sequence.first().sent <= speaker.resends_until;
  return resent && speaker.lost_from.sent < given.sent ? speaker.lost_from : given;
}

void ChoiceTopic::on_effect(Instant now, const Origin& origin, Effect effect) {
  const bool parks = effect == Effect::kParks;
  Publisher& speaker = find(origin.publisher);
  changed_ |= std::exchange(speaker.word, parks ? 0 : 1) != (parks ? 0 : 1) || parks;
  speaker.inherited = false;
  if (parks) {
    const auto start = find_start(speaker);
    speaker.parked_in = std::max(speaker.parked_in,
                                 start == speaker.starts.end() ? origin.number : start->heard_in);
  }
  choose(speaker, now, task_given(speaker).sent, effect == Effect::kReplaces);
  by_task_ = true;
}

void ChoiceTopic::on_repeat(const Origin& origin, const RouteStart& route) {
  std::vector<Start>& starts = find(origin.publisher).starts;
  if (std::ranges::count(starts, route.word, &Start::word) > 0) return;
  Start start{.word = route.word, .overtaken = true};
  if (const auto giver = publishers_.find(route.publisher); giver != publishers_.end()) {
    const auto first = std::ranges::find(giver->second.starts, route.word, &Start::word);
    if (first != giver->second.starts.end()) start = {first->word, first->given, first->overtaken};
  }
  if (starts.size() == kStartsKept) starts.erase(starts.begin());
  starts.push_back(start);
  changed_ |= start.overtaken;
}

void ChoiceTopic::on_task_end(const RouteStart& route) {
  for (Publisher& publisher : publishers_ | std::views::values) {
    for (Start& start : publisher.starts) {
      if (start.word == route.word) changed_ |= !std::exchange(start.overtaken, true);
    }
  }
}

void ChoiceTopic::on_instruction_end() {
  for (Publisher& publisher : publishers_ | std::views::values) {
    if (publisher.standing) changed_ |= !std::exchange(publisher.fulfilled, true);
  }
}

// The order is dated now, which is the latest that it can have been given.
void ChoiceTopic::on_fleet_orders(Instant now, std::uint64_t begun) {
  if (std::exchange(fleet_orders_, begun) == begun) return;
  Publisher& manager = find(kFleetManager) = {.word = 1, .heard_at = now};
  manager.sequence.take(
      {.number = 1, .sent = now, .written_ns = std::numeric_limits<std::int64_t>::max()}, 1);
  choose(manager, now, now);
}

bool ChoiceTopic::is_parked() const {
  return std::ranges::any_of(publishers_ | std::views::values, [](const Publisher& publisher) {
    return publisher.standing && publisher.word == 0;
  });
}

// A park is obeyed however old it is. What may be later must still stand against the rest of its
// publisher's old messages.
void ChoiceTopic::choose(Publisher& chosen, Instant now, Instant given, bool replaces) {
  for (Publisher& other : publishers_ | std::views::values) {
    const bool stays = chosen.word == 0 ? other.word == 0 || other.stands_since >= given
                                        : !replaces && other.word != 0;
    set_standing(other, &other == &chosen || (other.standing && stays));
    other.waiting = false;
    if (!replaces && chosen.word != 0) continue;
    const auto end = &other == &chosen ? find_start(other) : other.starts.end();
    for (Start& dropped : std::ranges::subrange(other.starts.begin(), end)) {
      changed_ |= !std::exchange(dropped.overtaken, true);
    }
  }
  changed_ |= std::exchange(chosen.fulfilled, false);
  chosen.stands_since = now;
  by_task_ = false;
  ++choices_;
}

}  // namespace leash::ros
