#include "vda5050/replays.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "vda5050/messages.h"

namespace leash::vda5050 {
namespace {

constexpr std::size_t kToTheSecond = std::string_view("2026-01-01T00:00:00").size();

std::string to_the_second(WallTime time) {
  return fmt::format("{:%FT%T}", fmt::gmtime(time.time_since_epoch() / 1s));
}

}  // namespace

// The standard's timestamps are in UTC, and sort as text.
bool is_recent(const std::string& timestamp, WallTime now) {
  const std::string dated = shorten(timestamp, kToTheSecond);
  return dated >= to_the_second(now - 5s) && dated <= to_the_second(now + 5s);
}

// The median is the mark, so that no single wrong date moves it far.
bool Replays::is_old(std::string_view topic, std::string_view text, const std::string& timestamp,
                     WallTime now) {
  const Heard message{shorten(timestamp, kToTheSecond), stable_hash(text)};
  std::deque<Heard>& heard = topics_[std::string(topic)];
  if (std::ranges::count(heard, message) > 0) return true;
  const bool is_full = heard.size() >= kKept;
  const auto later =
      std::ranges::count_if(heard, [&](const Heard& one) { return one.first > message.first; });
  if ((is_full || was_lost_) && 2 * later >= std::ssize(heard) && !is_recent(timestamp, now)) {
    return true;
  }
  if (is_full) heard.pop_front();
  heard.push_back(message);
  return false;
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
