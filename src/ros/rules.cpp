#include "ros/rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/random.h"

namespace leash::ros {
namespace {

Word word_for_text(std::string_view text) { return text.empty() ? 0 : stable_hash(text) | 1; }

}  // namespace

Rules::Rules(Instant now, std::vector<std::string> stop_topics, std::string boot)
    : names_(std::move(stop_topics)), boot_(std::move(boot)), attention_(now), times_{now} {}

void Rules::set_wall_lead(Duration lead) {
  // The two clocks are never read at quite the same moment.
  if (std::chrono::abs(lead - times_.wall_lead) < 10ms) return;
  times_.wall_lead = lead;
  wall_stepped_ = true;
}

Result<> Rules::inherit(const Restraints& restraints, const Result<std::string>& note) {
  const Result<> loaded = note.and_then([this](const std::string& text) -> Result<> {
    try {
      if (!text.empty()) load(text);
      return {};
    } catch (const nlohmann::json::exception&) {
      const Duration lead = times_.wall_lead;
      *this = Rules(attention_.now(), names_, boot_);
      set_wall_lead(lead);
      return fail("it is damaged");
    }
  });
  for (std::size_t i = 0; i < stops_.size(); ++i) {
    stops_[i].inherit(restraints.stopped_by_hand.at(i) || !loaded);
  }
  // No publisher of the first topic may lift it.
  if (noted_stranger_ && !stops_.empty() && restraints.stopped_by_hand[0]) {
    strangers_.on_restraint(attention_.now(), {}, 1, false);
  }
  hold_.inherit(attention_.now(), restraints.held ? 0 : 1, noted_all_);
  limit_.inherit(attention_.now(), restraints.limit_um_s, noted_all_);
  return loaded;
}

void Rules::load(const std::string& note) {
  const nlohmann::json saved = nlohmann::json::parse(note);
  if (saved.at("boot") == boot_)
    times_.saved_lead = Duration(saved.at("wall_lead_us").get<std::int64_t>());
  const nlohmann::json& stops = saved.at("stops");
  for (std::size_t i = 0; i < stops_.size(); ++i) {
    if (stops.contains(names_[i])) stops_[i].load(stops[names_[i]]);
  }
  releases_.load(saved.at("releases"), times_);
  hold_.load(saved.at("hold"), times_);
  limit_.load(saved.at("speed_limit"), times_);
  instructions_.load(saved.at("instruction"), times_);
  pins_.load(saved.at("model"), times_);
  pin_ = saved.at("pin");
  noted_all_ = saved.at("complete");
  noted_stranger_ = saved.value("stranger", false);
}

std::string Rules::note() const {
  nlohmann::json stops = nlohmann::json::object();
  for (std::size_t i = 0; i < stops_.size(); ++i) stops[names_[i]] = stops_[i].save();
  const nlohmann::json all{{"boot", boot_},
                           {"wall_lead_us", times_.wall_lead.count()},
                           {"stops", stops},
                           {"releases", releases_.save(times_)},
                           {"hold", hold_.save(times_)},
                           {"speed_limit", limit_.save(times_)},
                           {"instruction", instructions_.save(times_)},
                           {"model", pins_.save(times_)},
                           {"pin", pin_},
                           {"stranger", strangers_.restrain(attention_.now())},
                           {"complete", noted_all_}};
  return all.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<std::string> Rules::take_note(Instant now) {
  bool due = limit_.is_to_be_saved(now);
  due |= hold_.is_to_be_saved(now);
  for (StopTopic& topic : stops_) due |= topic.take_change();
  due |= std::exchange(noted_all_, attention_.sure()) != attention_.sure();
  due |= std::exchange(noted_stranger_, strangers_.restrain(now)) != strangers_.restrain(now);
  due |= releases_.take_change();
  due |= instructions_.take_change();
  due |= pins_.take_change();
  due |= std::exchange(wall_stepped_, false);
  return due ? std::optional(note()) : std::nullopt;
}

const Attention& Rules::look(Instant now) {
  attention_.look(now);
  return attention_;
}

void Rules::go_deaf(Instant now) {
  look(now);
  attention_.go_deaf();
}

void Rules::forget_publishers() {
  for (StopTopic& topic : stops_) topic.forget_publishers(attention_.now());
}

void Rules::listen(Instant now) {
  look(now);
  attention_.listen();
}

void Rules::on_stop(Instant now, std::size_t index, const Origin& origin, bool stop) {
  look(now);
  stops_[index].on_word(now, origin, stop);
}

void Rules::on_presence(Instant now, std::size_t index, PublisherId id, QosLevel reader,
                        Presence presence) {
  look(now);
  stops_[index].on_presence(now, id, reader, presence);
}

void Rules::on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found) {
  // A source that is not heard is missed.
  const auto is_source = [&](const StopTopic& topic) { return topic.is_source(id); };
  if (std::ranges::any_of(stops_, is_source)) return;
  const std::uint64_t last = std::max(
      {hold_.last_of(id), limit_.last_of(id), instructions_.last_of(id), releases_.last_of(id)});
  if (number <= last) return;
  // After a crash, nodes go on sending to the same ports before they are found again.
  const Instant found_by = times_.start + Attention::kCatchUp - Strangers::kPatience;
  strangers_.on_restraint(last > 0 ? std::max(now, found_by) : now, id, number, found || last > 0);
}

Result<Rules::Release> Rules::on_release(Instant now, const Origin& origin, std::string_view what) {
  look(now);
  const auto waived = std::ranges::find_if(
      names_, [&](const std::string& name) { return what == "without " + name; });
  if (!what.empty() && what != "stop" && what != "fault" && waived == names_.end()) {
    // So that it does not seem to have been lost.
    releases_.on_word(attention_, origin, "unknown", kNever);
    return fail(R"({:?} is not "stop", "fault", or "without" and one of [{}])", what.substr(0, 300),
                fmt::join(names_, ", "));
  }
  Instant since = what == "fault" ? fault_at_ : Instant::min();
  for (std::size_t i = 0; i < stops_.size(); ++i) {
    if (what == "stop") since = std::max({since, stops_[i].stopped_at(), strangers_.latest(now)});
    if (names_.begin() + static_cast<std::ptrdiff_t>(i) == waived) since = stops_[i].lost_at();
  }
  switch (releases_.on_word(attention_, origin, std::string(what), since)) {
    case Releases::Verdict::kDelayed:
      return fail("{:?} may have been sent before what it would lift; run the command anew", what);
    case Releases::Verdict::kRepeat:
      return Release::kNothing;
    case Releases::Verdict::kLateRepeat:
      return fail(
          "its publisher has given {:?} before, and may have been left running; run the command "
          "anew, or have that publisher send an empty message first",
          what);
    case Releases::Verdict::kTooSoon:
      if (what == "stop" && !strangers_.restrain(now) &&
          std::ranges::none_of(stops_, &StopTopic::stopped_by_hand))
        break;
      return fail(
          "{:?} came within {} s of a start or a pause, and may have been left running; run the "
          "command anew",
          what, Attention::kCatchUp / 1s);
    case Releases::Verdict::kObey:
      break;
  }
  if (what == "fault") return Release::kClearFault;
  if (what == "stop") {
    for (StopTopic& topic : stops_) topic.unlatch();
    strangers_.release(now);
  } else {
    stops_[waived - names_.begin()].do_without_lost_sources(now);
  }
  return Release::kDone;
}

bool Rules::on_hold(Instant now, const Origin& origin, bool hold) {
  return hold_.on_word(look(now), origin, hold ? 0 : 1);
}

bool Rules::on_limit(Instant now, const Origin& origin, std::int32_t um_s) {
  return limit_.on_word(look(now), origin, um_s);
}

ChoiceTopic::Verdict Rules::on_instruction(Instant now, const Origin& origin,
                                           std::string_view text) {
  return instructions_.on_word(look(now), origin, word_for_text(text));
}

bool Rules::on_task(Instant now, const Origin& origin, std::optional<Word> start) {
  return instructions_.on_task(look(now).now(), origin, start);
}

void Rules::on_effect(Instant now, const Origin& origin, ChoiceTopic::Effect effect) {
  instructions_.on_effect(look(now).now(), origin, effect);
}

Rules::Pinning Rules::on_pin(Instant now, const Origin& origin, const std::string& json) {
  const ChoiceTopic::Verdict verdict = pins_.on_word(look(now), origin, word_for_text(json));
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
  Verdict verdict{.restraints = {.held = hold_.in_force() == 0,
                                 .limit_um_s = static_cast<std::int32_t>(limit_.in_force())},
                  .catching_up = !look(now).sure(),
                  .until = now + Attention::kPause};
  for (StopTopic& topic : stops_) {
    verdict.stops.push_back(topic.review(now));
    verdict.restraints.stopped_by_hand.push_back(topic.stopped_by_hand());
    verdict.until = std::min(verdict.until, topic.clear_until());
  }
  if (stops_.empty()) return verdict;
  if (strangers_.is_awaited(now)) {
    verdict.stops[0] = std::max(verdict.stops[0], StopTopic::State::kUnheard);
  }
  if (strangers_.restrain(now)) {
    verdict.stops[0] = StopTopic::State::kLatched;
    verdict.restraints.stopped_by_hand[0] = true;
  }
  return verdict;
}

}  // namespace leash::ros
