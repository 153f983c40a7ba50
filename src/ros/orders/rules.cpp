#include "ros/orders/rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>
#include <utility>

#include "base/quotes.h"
#include "base/random.h"

namespace leash::ros {
namespace {

using Json = nlohmann::json;
using orders::Effect;
using orders::Source;

Word word_for_text(std::string_view text) { return text.empty() ? 0 : stable_hash(text) | 1; }

std::string dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// What lifts it from the robot's own computer, with no id.
std::string release_of(const orders::Key& key) {
  const std::string word(rules_of(key.source).released_by);
  return key.source == Source::kNoStopNode ? word + " " + key.owner : word;
}

}  // namespace

Rules::Rules(Instant now, orders::Set& set, const std::vector<std::string>& stop_topics,
             std::string boot)
    : set_(&set),
      boot_(std::move(boot)),
      choices_id_(set.new_id()),
      attention_(now),
      times_{now},
      doubts_(set) {
  for (const std::string& name : stop_topics) stops_.emplace_back(name, set);
}

void Rules::set_wall_lead(Duration lead) {
  // The two clocks are never read at quite the same moment.
  if (std::chrono::abs(lead - times_.wall_lead) < 10ms) return;
  times_.wall_lead = lead;
  wall_stepped_ = true;
}

Result<> Rules::inherit(const std::vector<bool>& marked, const Result<std::string>& note) {
  const Result<> loaded = note.and_then([&](const std::string& text) -> Result<> {
    const Rules blank = *this;
    try {
      if (!text.empty()) load(text, marked);
      return {};
    } catch (const Json::exception&) {
      *this = blank;
      return fail("it is damaged");
    }
  });
  for (std::size_t i = 0; i < stops_.size(); ++i) {
    if (marked.at(i) && !is_marked(i)) stops_[i].stop_by_hand();
  }
  if (!loaded) set_->impose({Source::kLostOrder}, {.about = "since a saved file cannot be read"});
  const orders::Restraint* limit = set_->find({Source::kSoftware, Effect::kLimit});
  limit_.inherit(attention_.now(), limit ? limit->terms.um_s : guard::kNoSpeedLimit, noted_all_);
  hold_.inherit(attention_.now(), set_->find({Source::kSoftware, Effect::kHold}) ? 0 : 1,
                noted_all_);
  return loaded;
}

void Rules::load(const std::string& note, const std::vector<bool>& marked) {
  const Json saved = orders::parse_saved(note);
  if (saved.at("boot") == boot_) {
    times_.saved_lead = Duration(saved.at("wall_lead_us").get<std::int64_t>());
  }
  releases_.load(saved.at("releases"), times_);
  doubts_.load(saved.value("released_losses", Json::array()));
  hold_.load(saved.at("hold"), times_);
  limit_.load(saved.at("speed_limit"), times_);
  instructions_.load(saved.at("instruction"), times_);
  pins_.load(saved.at("model"), times_);
  pin_ = saved.at("pin");
  noted_all_ = saved.at("complete");
  // 0.4.0 noted its stops here.
  const Json& stops = saved.at("stops");
  for (std::size_t i = 0; i < stops_.size(); ++i) {
    if (stops.contains(stops_[i].name())) stops_[i].load_0_4_0(stops[stops_[i].name()], marked[i]);
  }
  if (saved.value("stranger", false) && (marked.empty() || marked[0])) {
    set_->impose({Source::kLostOrder});
  }
}

std::string Rules::note() const {
  return dump({{"boot", boot_},
               {"wall_lead_us", times_.wall_lead.count()},
               {"stops", Json::object()},
               {"releases", releases_.save(times_)},
               {"released_losses", doubts_.save()},
               {"hold", hold_.save(times_)},
               {"speed_limit", limit_.save(times_)},
               {"instruction", instructions_.save(times_)},
               {"model", pins_.save(times_)},
               {"pin", pin_},
               {"complete", noted_all_}});
}

std::optional<std::string> Rules::take_note(Instant now) {
  bool due = limit_.is_to_be_saved(now);
  due |= hold_.is_to_be_saved(now);
  due |= std::exchange(noted_all_, attention_.sure()) != attention_.sure();
  due |= releases_.take_change();
  due |= doubts_.take_change();
  due |= instructions_.take_change();
  due |= pins_.take_change();
  due |= std::exchange(wall_stepped_, false);
  return due ? std::optional(note()) : std::nullopt;
}

bool Rules::is_marked(std::size_t index) const {
  const auto is_lost = [](const orders::Restraint& one) {
    return one.key.source == Source::kLostOrder;
  };
  return stops_[index].stopped_by_hand() ||
         (index == 0 && std::ranges::any_of(set_->all(), is_lost));
}

const Attention& Rules::look(Instant now) {
  if (now - attention_.now() > Attention::kPause) doubts_.on_pause(now);
  attention_.look(now);
  return attention_;
}

const Attention& Rules::hear(Instant now, const Origin& origin) {
  look(now);
  doubts_.on_word(now, origin.publisher, origin.number);
  const orders::Restraint* unheard = set_->find(Strangers::key_of(origin.publisher));
  if (unheard != nullptr && unheard->inherited && origin.number >= unheard->terms.serial) {
    set_->withdraw(Strangers::key_of(origin.publisher));
  }
  return attention_;
}

void Rules::go_deaf(Instant now) {
  look(now);
  attention_.go_deaf();
}

void Rules::forget_publishers() {
  for (StopTopic& topic : stops_) topic.forget_publishers();
  doubts_.on_new_readers(attention_.now());
}

void Rules::listen(Instant now) {
  look(now);
  attention_.listen();
}

void Rules::on_stop(Instant now, std::size_t index, const Origin& origin, bool stop) {
  stops_[index].on_word(hear(now, origin).now(), origin, stop);
}

void Rules::on_presence(Instant now, std::size_t index, PublisherId id, bool there) {
  stops_[index].on_presence(look(now).now(), id, there);
}

void Rules::on_restrainer(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                          bool there) {
  doubts_.on_presence(look(now).now(), id, topic, reader, there);
  doubts_.on_word(now, id, last_of(id));
}

void Rules::on_drops(Instant now, Instant since, bool reliable) {
  doubts_.on_drops(look(now).now(), since, reliable);
}

bool Rules::on_count(Instant now, PublisherId id, std::uint64_t number, Instant as_of) {
  return doubts_.on_count(now, id, number, as_of);
}

bool Rules::on_known(Instant now, PublisherId id, std::uint64_t number) {
  const bool ends_doubt = doubts_.on_word(now, id, number);
  return strangers_.on_known(now, id, number) || ends_doubt;
}

// The number of its last message that was heard, also before the restart.
std::uint64_t Rules::last_of(PublisherId id) const {
  return std::max({hold_.last_of(id), limit_.last_of(id), instructions_.last_of(id),
                   pins_.last_of(id), releases_.last_of(id)});
}

void Rules::on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found) {
  // A stop node that is not heard is missed.
  const auto is_node = [&](const StopTopic& topic) { return topic.is_node(id); };
  if (std::ranges::any_of(stops_, is_node)) return;
  const std::uint64_t last = last_of(id);
  if (number <= last) return;
  // After a crash, nodes go on sending to the same ports before they are found again.
  const Instant found_by = times_.start + kLongestDiscovery - Strangers::kPatience;
  strangers_.on_restraint(last > 0 ? std::max(now, found_by) : now, id, number, found || last > 0);
}

void Rules::on_shared_sensor(const std::string& topic) {
  set_->keep({Source::kSharedTopic, Effect::kStop, topic}, true, {.about = "on " + topic});
}

Result<Rules::Release> Rules::on_release(Instant now, const Origin& origin, std::string_view what) {
  hear(now, origin);
  review(now);
  const auto waives = [&](const StopTopic& topic) { return what == "without " + topic.name(); };
  const bool bare =
      what.empty() || what == "stop" || what == "fault" || std::ranges::any_of(stops_, waives);
  if (bare && !origin.other_computer) return lift_all(origin, what);
  const bool is_new = origin.number > releases_.last_of(origin.publisher);
  // So that it does not seem to have been lost.
  releases_.on_word(attention_, origin, "unknown", kNever);
  if (!is_new || what.empty()) return Release::kNothing;
  if (bare) {
    return fail(
        "{} came from another computer, so it may be older than what it would lift; send that "
        "restraint's \"release\" from the robot's state",
        in_quotes(what));
  }
  const std::string_view word = what.substr(0, what.find(' '));
  const bool has_id = what.find_first_not_of(" \t\r\n", word.size()) != std::string_view::npos;
  if (has_id && (word == "lift" || (word == "without" && !what.starts_with("without /")))) {
    return lift_named(word, what.substr(word.size()));
  }
  return fail(R"({} is not "stop", "fault", "lift" and an id, or "without" and a stop topic)",
              in_quotes(what.substr(0, 300)));
}

// An id that is wrong spares none of the others, since each is lifted on its own merits.
Result<Rules::Release> Rules::lift_named(std::string_view word, std::string_view ids) {
  Result<Release> outcome = Release::kDone;
  std::string lifted_ids;
  std::istringstream words{std::string(ids)};
  for (std::string id; words >> id;) {
    const Result<orders::Restraint> lifted = set_->lift(word, id);
    if (!lifted) {
      outcome = fail("{}", lifted.error().message);
      continue;
    }
    lifted_ids += " " + id;
    const orders::Key& key = lifted->key;
    if (key.source == Source::kSoftware) topic_of(key.effect).lift();
    for (StopTopic& topic : stops_) {
      if (key.source == Source::kNoStopNode && key.owner == topic.name()) topic.waive();
    }
  }
  if (outcome || lifted_ids.empty()) return outcome;
  return fail("{}. The same message has still lifted{}", outcome.error().message, lifted_ids);
}

Result<Rules::Release> Rules::lift_all(const Origin& origin, std::string_view what) {
  Instant since = Instant::min();
  std::string_view word;
  std::string ids;
  for (const orders::Restraint& one : set_->all()) {
    if (what.empty() || release_of(one.key) != what) continue;
    since = std::max(since, since_.at(one.id));
    word = rules_of(one.key.source).named_by;
    ids += " " + one.id;
  }
  switch (releases_.on_word(attention_, origin, std::string(what), since)) {
    case Releases::Verdict::kDelayed:
      return fail("{} may have been sent before what it would lift; run the command anew",
                  in_quotes(what));
    case Releases::Verdict::kRepeat:
      return Release::kNothing;
    case Releases::Verdict::kLateRepeat:
      return fail(
          "its publisher has given {} before, and may have been left running; run the command "
          "anew, or have that publisher send an empty message first",
          in_quotes(what));
    case Releases::Verdict::kTooSoon:
      if (what == "stop" && ids.empty()) break;
      return fail(
          "{} came within {} s of a start or a pause, and may have been left running; run the "
          "command anew",
          in_quotes(what), kLongestDiscovery / 1s);
    case Releases::Verdict::kObey:
      break;
  }
  return ids.empty() ? Release::kNoneStood : lift_named(word, ids);
}

LimitTopic& Rules::topic_of(Effect effect) { return effect == Effect::kHold ? hold_ : limit_; }

bool Rules::on_hold(Instant now, const Origin& origin, bool hold) {
  return on_level(now, origin, Effect::kHold, hold ? 0 : 1);
}

bool Rules::on_limit(Instant now, const Origin& origin, std::int32_t um_s) {
  return on_level(now, origin, Effect::kLimit, um_s);
}

// Each new word that restrains gives a new id, so no lift ends a word that its giver had not seen.
bool Rules::on_level(Instant now, const Origin& origin, Effect effect, Word word) {
  LimitTopic& topic = topic_of(effect);
  const bool is_new = origin.number > topic.last_of(origin.publisher);
  const bool restrains = is_new && word != topic.free();
  const bool is_news = topic.on_word(hear(now, origin), origin, word);
  const orders::Key own{Source::kSoftware, effect};
  const orders::Terms in_force{static_cast<std::int32_t>(topic.in_force())};
  set_->keep(own, topic.in_force() != topic.free(), in_force);
  const orders::Key others{Source::kOtherComputer, effect, to_hex(origin.publisher)};
  if (is_new && !restrains) set_->withdraw(others, origin.number);
  if (restrains && origin.other_computer) {
    set_->impose(others, {static_cast<std::int32_t>(word), origin.number,
                          "at " + to_dotted(*origin.other_computer)});
  } else if (restrains) {
    set_->impose(own, in_force);
  }
  return !is_news || std::ranges::none_of(set_->all(), [&](const orders::Restraint& one) {
    const bool is_of_topic =
        one.key.source == Source::kSoftware || one.key.source == Source::kOtherComputer;
    return is_of_topic && one.key.effect == effect && static_cast<Word>(one.terms.um_s) < word;
  });
}

std::string Rules::id_of(const ChoiceTopic& topic) const {
  return fmt::format("{}.{}", choices_id_, topic.choices());
}

ChoiceTopic::Claim Rules::weigh(const Claim& claim, const ChoiceTopic& topic) const {
  const bool names_last = claim.replaces == id_of(topic);
  return {names_last, claim.parks, claim.idle, !names_last && !claim.replaces.empty(),
          &topic == &pins_};
}

ChoiceTopic::Verdict Rules::on_instruction(Instant now, const Origin& origin, std::string_view text,
                                           bool idle) {
  return instructions_.on_word(hear(now, origin), origin, word_for_text(text), {.idle = idle});
}

bool Rules::on_task(Instant now, const Origin& origin, std::optional<Word> start,
                    const Claim& claim) {
  return instructions_.on_task(look(now).now(), origin, start, weigh(claim, instructions_));
}

void Rules::on_effect(Instant now, const Origin& origin, ChoiceTopic::Effect effect) {
  instructions_.on_effect(look(now).now(), origin, effect);
}

Rules::Pinning Rules::on_pin(Instant now, const Origin& origin, const std::string& json,
                             const std::string& replaces) {
  const ChoiceTopic::Verdict verdict =
      pins_.on_word(look(now), origin, word_for_text(json), weigh({replaces}, pins_));
  const bool passed_over = verdict == ChoiceTopic::Verdict::kPassedOver;
  if (verdict == ChoiceTopic::Verdict::kObey) {
    pin_ = json;
  } else if (pinned_ || pin_.empty()) {
    return {std::nullopt, passed_over};
  }
  // A pin that is still latched must not come back over a later one, nor leave the robot unpinned.
  pinned_ = true;
  return {pin_, passed_over};
}

void Rules::on_refused_pin(Instant now, const Origin& origin, const std::string& json) {
  pins_.on_refused(look(now).now(), origin, word_for_text(json));
}

Rules::Verdict Rules::review(Instant now) {
  Verdict verdict{.catching_up = !look(now).sure(),
                  .awaits_word = strangers_.review(now, *set_),
                  .until = now + Attention::kPause};
  verdict.awaits_word |= doubts_.review(attention_);
  for (StopTopic& topic : stops_) {
    verdict.stops.push_back(topic.review(now));
    verdict.until = std::min(verdict.until, topic.clear_until());
  }
  const std::map<std::string, Instant> earlier = std::exchange(since_, {});
  for (const orders::Restraint& one : set_->all()) {
    since_[one.id] = earlier.contains(one.id) ? earlier.at(one.id) : now;
  }
  return verdict;
}

std::string Rules::state(std::span<const Halt> halts) const {
  Json reasons = Json::array();
  for (const Halt& one : halts) reasons.push_back({{"code", one.code}, {"text", one.text}});
  Json restraints = Json::array();
  for (const orders::Restraint& one : set_->all()) {
    const orders::SourceRules& rules = rules_of(one.key.source);
    Json& entry = restraints.emplace_back(Json{{"id", one.id},
                                               {"effect", name_of(one.key.effect)},
                                               {"source", rules.key},
                                               {"owner", one.key.owner},
                                               {"text", one.describe()}});
    if (one.key.effect == Effect::kLimit) entry["m_s"] = one.terms.um_s / 1e6;
    if (!rules.named_by.empty()) entry["release"] = fmt::format("{} {}", rules.named_by, one.id);
  }
  const auto [limit_um_s, held, stopped] = set_->strictest();
  return dump(
      {{"restraints", restraints},
       {"speed_limit", limit_um_s == guard::kNoSpeedLimit ? Json() : Json(limit_um_s / 1e6)},
       {"held", held},
       {"stopped", stopped},
       {"halt", halts.empty() ? Json() : reasons.front()},
       {"halts", reasons},
       {"catching_up", !attention_.sure()},
       {"parked", instructions_.is_parked()},
       {"tasks_id", id_of(instructions_)},
       {"model_id", id_of(pins_)}});
}

}  // namespace leash::ros
