#include "orders/order.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <charconv>

#include "base/quotes.h"
#include "base/random.h"
#include "base/try.h"
#include "guard/limits.h"
#include "orders/area.h"
#include "wire/network.h"

namespace leash::orders {
namespace {

constexpr std::uint32_t kHundredthsOfAll = 10'000;
constexpr std::string_view kNewSite = "its keyring";  // No operator's name has a space.

bool is_one_line(std::string_view text) {
  return std::ranges::none_of(text, [](unsigned char c) { return c < ' ' || c == 0x7f; });
}

Result<> check_selection(const wire::Selection& robots) {
  for (const std::string& pattern : robots.names()) {
    if (pattern.empty() ||
        !std::ranges::all_of(pattern, [](char c) { return c > ' ' && c <= '~'; })) {
      return fail("{} fits no robot's name, which is ASCII with no spaces",
                  in_quotes(pattern.substr(0, 200)));
    }
  }
  if (robots.has_hundredths() &&
      (robots.hundredths() == 0 || robots.hundredths() > kHundredthsOfAll)) {
    return fail("a percentage must be from 0.01 to 100");
  }
  if (!is_one_line(robots.site())) return fail("a site's name must be one line");
  return robots.area().empty() ? Result<>() : check_area(robots);
}

}  // namespace

std::string id_text(Id id) {
  return fmt::format("{:08x}-{}", static_cast<std::uint64_t>(id) >> 32,
                     static_cast<std::uint32_t>(id));
}

Result<wire::OrderId> parse_id(std::string_view text) {
  std::uint32_t series = 0;
  std::uint32_t number = 0;
  const std::string_view tail = text.substr(text.find('-') + 1);
  std::from_chars(text.begin(), text.end(), series, 16);
  std::from_chars(tail.begin(), tail.end(), number);
  wire::Order order;
  order.mutable_id()->set_series(series);
  order.mutable_id()->set_number(number);
  if (id_text(order) == text) return order.id();
  return fail("{} is not an order's id, such as 9f04c1d2-7", in_quotes(text.substr(0, 100)));
}

Result<> check(const wire::Signature& signature) {
  if (signature.why().size() <= kMaxWhyBytes && is_one_line(signature.why())) return {};
  return fail("a reason must be one line of at most {} bytes", kMaxWhyBytes);
}

Result<> check(const wire::Order& order) {
  if (!wire::Order::Kind_IsValid(order.kind())) return fail("this release has no such order");
  TRY(check(order.given()));
  if (order.given().why().find_first_not_of(' ') == std::string::npos) {
    return fail("an order needs a reason");
  }
  if (order.ByteSizeLong() > kMaxOrderBytes) {
    return fail("an order may take {} bytes; use patterns for the names", kMaxOrderBytes);
  }
  TRY(check_selection(order.robots()));
  if (order.kind() == wire::Order::LIMIT &&
      (order.limit_um_s() == 0 || order.limit_um_s() >= guard::kNoSpeedLimit)) {
    return fail("a limit must be a speed above 0 m/s; to stop robots, give a hold");
  }
  if (order.kind() != wire::Order::MODEL) return {};
  if (order.version().empty() || !is_one_line(order.version() + order.fallback()) ||
      std::max(order.version().size(), order.fallback().size()) > wire::kMaxNameBytes) {
    return fail("a model's version must be one line of 1 to {} bytes", wire::kMaxNameBytes);
  }
  return {};
}

bool fits(const std::string& pattern, const std::string& robot) {
  return pattern == robot || fnmatch(pattern.c_str(), robot.c_str(), 0) == 0;
}

bool selects(const wire::Order& order, const std::string& robot) {
  const wire::Selection& robots = order.robots();
  const auto fits_it = [&](const std::string& pattern) { return fits(pattern, robot); };
  if (!robots.names().empty() && std::ranges::none_of(robots.names(), fits_it)) return false;
  return !robots.has_hundredths() ||
         stable_hash(robot, stable_hash("percent")) % kHundredthsOfAll < robots.hundredths();
}

bool overrides(const wire::Order& order, const wire::Order& other) {
  return order.kind() == wire::Order::MODEL && other.kind() == wire::Order::MODEL &&
         std::pair(order.rank(), id_of(order)) > std::pair(other.rank(), id_of(other));
}

bool takes_over(const wire::Order& order, const std::string& robot) {
  const wire::Selection& robots = order.robots();
  return order.kind() == wire::Order::HOLD && order.takeover_um_s() > 0 &&
         robots.names_size() == 1 && robots.names(0) == robot && !has_area(order) &&
         !robots.has_hundredths() && order.first_by().empty();
}

wire::Order joining_hold(const std::string& site, std::uint32_t series) {
  wire::Order order;
  order.mutable_id()->set_series(series);
  order.mutable_robots()->set_site(site);
  order.mutable_given()->set_by(std::string(kNewSite));
  order.mutable_given()->set_why(
      "this site is new; repeat the region's orders, and then lift this");
  return order;
}

bool is_joining_hold(const wire::Order& order) { return order.given().by() == kNewSite; }

std::string_view verb_of(const wire::Order& order) {
  if (holds(order)) return "hold";
  if (order.kind() == wire::Order::LIMIT) return records(order) ? "record" : "limit";
  return order.kind() == wire::Order::MODEL ? "model" : "clear";
}

std::string describe_action(const wire::Order& order) {
  if (order.robots().names_size() == 1 && takes_over(order, order.robots().names(0)))
    return fmt::format("takeover at up to {:g} m/s", order.takeover_um_s() / 1e6);
  std::string words(verb_of(order));
  if (limits(order)) words += fmt::format(" {:g} m/s", order.limit_um_s() / 1e6);
  if (records(order)) words += fmt::format(" up to {} MB each", order.record_mb());
  if (order.kind() == wire::Order::CLEAR) words += " the base's fault";
  if (order.kind() != wire::Order::MODEL) return words;
  words += " " + order.version();
  return order.fallback().empty() ? words : words + ", or else " + order.fallback();
}

std::string describe_robots(const wire::Order& order) {
  const wire::Selection& robots = order.robots();
  std::string which;
  if (!robots.names().empty()) which += fmt::format(" named {}", fmt::join(robots.names(), ", "));
  if (!robots.site().empty()) which += " at " + robots.site();
  if (has_area(order)) which += " within";
  for (int i = 0; i + 1 < robots.area_size(); i += 2) {
    which += fmt::format(" ({}, {})", robots.area(i), robots.area(i + 1));
  }
  if (!robots.has_hundredths()) return which.empty() ? "all robots" : "robots" + which;
  return fmt::format("{:g}% of the robots{}", robots.hundredths() / 100.0, which);
}

}  // namespace leash::orders
