#include "ros/releases.h"

#include <nlohmann/json.hpp>

namespace leash::ros {

Releases::Verdict Releases::on_word(const Attention& attention, PublisherId id,
                                    const std::string& what) {
  Publisher& speaker =
      find_or_add(publishers_, id, [](const Publisher& publisher) { return publisher.heard_at; });
  const bool late = std::exchange(speaker.heard_at, attention.now()) < attention.now() - 3s;
  if (!speaker.given.insert(what).second) return late ? Verdict::kLateRepeat : Verdict::kRepeat;
  changed_ = true;
  return attention.sure() ? Verdict::kObey : Verdict::kTooSoon;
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
