#include "log/inspect/wall_time.h"

#include <fmt/chrono.h>

#include <ctime>
#include <regex>

#include "base/quotes.h"

namespace leash::log {
namespace {

std::time_t whole_seconds(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count();
}

std::string text_of(const std::tm& parts, char between, WallTime time) {
  return fmt::format("{:04}-{:02}-{:02}{}{:02}:{:02}:{:02}.{:03}", parts.tm_year + 1900,
                     parts.tm_mon + 1, parts.tm_mday, between, parts.tm_hour, parts.tm_min,
                     parts.tm_sec, (time - std::chrono::floor<std::chrono::seconds>(time)) / 1ms);
}

}  // namespace

std::string local_text(std::optional<WallTime> time) {
  if (!time) return "an unknown time";
  const std::tm parts = fmt::localtime(whole_seconds(*time));
  return fmt::format("{} {:%z}", text_of(parts, ' ', *time), parts);
}

std::string utc_text(WallTime time) {
  return text_of(fmt::gmtime(whole_seconds(time)), 'T', time) + 'Z';
}

Result<WallTime> parse_time(const std::string& text, WallTime today) {
  enum Group {
    kYear = 1,
    kMonth,
    kDay,
    kHour,
    kMinute,
    kSecond,
    kFraction,
    kZone,
    kHours,
    kMinutes
  };
  static const std::regex form(R"( *(?:(\d{4})-(\d\d?)-(\d\d?)[T ]+)?(\d\d?):(\d\d))"
                               R"((?::(\d\d)(?:[.,](\d+))?)? *(Z|UTC|[+-]([01]\d):?([0-5]\d)?)? *)",
                               std::regex::icase);
  std::smatch match;
  if (text.size() > 64 || !std::regex_match(text, match, form)) {
    return fail(R"(cannot read the time {}; write 14:03:07 or "2026-03-09 14:03:07.5 +0100")",
                in_quotes(text.substr(0, 64)));
  }
  const auto number = [&](Group group) {
    return match[group].matched ? std::stoi(match[group]) : 0;
  };
  const bool is_local = !match[kZone].matched;
  const Duration east = (number(kHours) * 1h + number(kMinutes) * 1min) *
                        (match.str(kZone).starts_with('-') ? -1 : 1);

  std::tm asked =
      is_local ? fmt::localtime(whole_seconds(today)) : fmt::gmtime(whole_seconds(today + east));
  if (match[kYear].matched) {
    asked.tm_year = number(kYear) - 1900;
    asked.tm_mon = number(kMonth) - 1;
    asked.tm_mday = number(kDay);
  }
  asked.tm_hour = number(kHour);
  asked.tm_min = number(kMinute);
  asked.tm_sec = number(kSecond);

  // The C library moves a time that does not exist to one that does.
  const auto convert = [&](int is_summer) -> std::optional<WallTime> {
    std::tm found = asked;
    found.tm_isdst = is_summer;
    const std::time_t seconds = is_local ? std::mktime(&found) : timegm(&found);
    if (text_of(found, ' ', {}) != text_of(asked, ' ', {})) return std::nullopt;
    const Duration fraction{std::stoi((match.str(kFraction) + "000000").substr(0, 6))};
    return WallTime(std::chrono::seconds(seconds)) + fraction - east;
  };
  const std::optional<WallTime> winter = convert(0);
  const std::optional<WallTime> summer = convert(1);
  if (winter && summer && winter != summer) {
    return fail(R"(the clocks went back, so {} is both "{}" and "{}"; give one of those)",
                in_quotes(text), local_text(summer), local_text(winter));
  }
  if (winter) return *winter;
  if (summer) return *summer;
  return fail("there is no such time as {}", in_quotes(text));
}

}  // namespace leash::log
