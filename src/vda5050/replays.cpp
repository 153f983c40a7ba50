#include "vda5050/replays.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "vda5050/messages.h"

namespace leash::vda5050 {

// The standard's timestamps are in UTC, and sort as text.
bool Replays::is_old(std::string_view topic, std::string_view text, const std::string& timestamp) {
  constexpr std::size_t kToTheSecond = std::string_view("2026-01-01T00:00:00").size();
  const Heard message{shorten(timestamp, kToTheSecond), stable_hash(text)};
  std::deque<Heard>& heard = topics_[std::string(topic)];
  if (std::ranges::count(heard, message) > 0) return true;
  const bool is_full = heard.size() >= kKept;
  const bool old =
      is_full ? message.first < std::ranges::min(heard).first : heard.empty() && was_lost_;
  if (is_full) heard.pop_front();
  heard.push_back(message);
  return old;
}

std::string Replays::save() const {
  return nlohmann::json{{"topics", topics_}, {"was_lost", was_lost_}}.dump();
}

Result<> Replays::load(const Result<std::string>& saved) {
  was_lost_ = saved != "";
  return saved.and_then([this](const std::string& text) -> Result<> {
    if (text.empty()) return {};
    try {
      const auto json = nlohmann::json::parse(text);
      json.at("topics").get_to(topics_);
      was_lost_ = json.at("was_lost");
      return {};
    } catch (const nlohmann::json::exception&) {
      return fail("it is damaged");
    }
  });
}

}  // namespace leash::vda5050
