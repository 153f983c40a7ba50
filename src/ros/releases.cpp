#include "ros/releases.h"

#include <nlohmann/json.hpp>

namespace leash::ros {

Releases::Verdict Releases::on_word(const Attention& attention, const Origin& origin,
                                    const std::string& what, Instant since) {
  const Instant now = attention.now();
  Publisher& speaker = find_or_add(publishers_, origin.publisher,
                                   [](const Publisher& publisher) { return publisher.heard_at; });
  const Sequence::Place place = speaker.sequence.take(now, origin, 0);
  if (place == Sequence::Place::kStray) return Verdict::kRepeat;
  const bool undated = std::exchange(speaker.undated, false);
  if (place == Sequence::Place::kNext) {
    const bool late = std::exchange(speaker.heard_at, now) < now - 3s;
    if (what.empty()) {
      changed_ |= !std::exchange(speaker.given, {}).empty();
      return Verdict::kRepeat;
    }
    if (!speaker.given.insert(what).second) return late ? Verdict::kLateRepeat : Verdict::kRepeat;
    changed_ = true;
  } else if (!undated) {
    return Verdict::kRepeat;
  }
  if (!attention.sure()) return Verdict::kTooSoon;
  speaker.undated = !origin.age;
  return origin.age && now - *origin.age >= since ? Verdict::kObey : Verdict::kDelayed;
}

nlohmann::json Releases::save() const {
  nlohmann::json saved = nlohmann::json::array();
  for (const auto& [id, publisher] : publishers_) {
    saved.push_back({{"id", id}, {"given", publisher.given}});
  }
  return saved;
}

void Releases::load(const nlohmann::json& saved) {
  for (const nlohmann::json& entry : saved) {
    entry.at("given").get_to(publishers_[entry.at("id")].given);
  }
}

}  // namespace leash::ros
