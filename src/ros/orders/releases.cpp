#include "ros/orders/releases.h"

#include <nlohmann/json.hpp>

#include "base/random.h"

namespace leash::ros {

Releases::Verdict Releases::on_word(const Attention& attention, const Origin& origin,
                                    const std::string& what, Instant since) {
  const Instant now = attention.now();
  Publisher& speaker = find_or_add(publishers_, origin.publisher,
                                   [](const Publisher& publisher) { return publisher.heard_at; });
  const Sequence::Place place = speaker.sequence.take(origin, stable_hash(what));
  const bool late =
      place == Sequence::Place::kNext && std::exchange(speaker.heard_at, now) < now - 3s;
  Sequence::Mark& unbroken = speaker.unbroken;
  if (origin.number == unbroken.number + 1 || (what.empty() && origin.number > unbroken.number)) {
    unbroken = {origin.number, origin.sent};
  }
  if (what.empty()) {
    const auto earlier = [&](const auto& release) { return release.second < origin.number; };
    changed_ |= std::erase_if(speaker.given, earlier) > 0;
    return Verdict::kRepeat;
  }
  if (place == Sequence::Place::kOlder) return Verdict::kRepeat;
  const auto [entry, is_new] = speaker.given.emplace(what, origin.number);
  changed_ |= is_new;
  const Instant lost_from = unbroken.number == 0 ? origin.born : unbroken.sent;
  const bool fresh = speaker.sequence.given().sent >= since &&
                     (origin.number == unbroken.number || lost_from >= since);
  if (!is_new) {
    const bool same_run = entry->second > speaker.sequence.changed_after();
    if (!speaker.delayed || !same_run || !fresh || !attention.sure()) {
      return late ? Verdict::kLateRepeat : Verdict::kRepeat;
    }
  }
  speaker.delayed = attention.sure() && !fresh;
  if (!attention.sure()) return Verdict::kTooSoon;
  return fresh ? Verdict::kObey : Verdict::kDelayed;
}

nlohmann::json Releases::save(const SavedTimes& times) const {
  nlohmann::json saved = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    saved.push_back({{"id", id},
                     {"given", publisher.given},
                     {"messages", publisher.sequence.save(times)},
                     {"unbroken", publisher.unbroken.save(times)}});
  }
  return saved;
}

void Releases::load(const nlohmann::json& saved, const SavedTimes& times) {
  for (const nlohmann::json& entry : saved) {
    Publisher& publisher = publishers_[entry.at("id")];
    entry.at("given").get_to(publisher.given);
    publisher.sequence.load(entry.at("messages"), times);
    publisher.unbroken = Sequence::Mark::load(entry.at("unbroken"), times);
  }
}

}  // namespace leash::ros
