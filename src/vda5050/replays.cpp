#include "vda5050/replays.h"

#include <algorithm>
#include <cstring>
#include <ctime>
#include <nlohmann/json.hpp>

#include "base/random.h"
#include "vda5050/messages.h"

namespace leash::vda5050 {
namespace {

constexpr std::size_t kToTheSecond = std::string_view("2026-01-01T00:00:00").size();

}  // namespace

bool is_within(double seconds, const std::string& timestamp, WallTime now) {
  std::tm date{};
  const char* rest = strptime(timestamp.c_str(), "%FT%T", &date);
  if (rest == nullptr) return false;
  // The standard asks for UTC, so a timestamp with no zone is in that.
  std::tm zone{};
  strptime(rest + std::strspn(rest, ".0123456789"), "%z", &zone);
  const std::int64_t age_s = now.time_since_epoch() / 1s - (timegm(&date) - zone.tm_gmtoff);
  return static_cast<double>(std::abs(age_s)) <= seconds;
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
  if ((is_full || was_lost_) && 2 * later >= std::ssize(heard) &&
      !is_within(kRecentS, timestamp, now)) {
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
