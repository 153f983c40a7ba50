// One order of an operator: its id, the robots that it is for, and its words.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "wire/orders.pb.h"

namespace leash::orders {

// The series, and then the number.
enum class Id : std::uint64_t {};

inline Id id_of(std::uint32_t series, std::uint32_t number) {
  return Id{std::uint64_t{series} << 32 | number};
}
inline Id id_of(const wire::Order& order) {
  return id_of(order.id().series(), order.id().number());
}
// Such as "9f04c1d2-7".
std::string id_text(Id id);
inline std::string id_text(const wire::Order& order) { return id_text(id_of(order)); }
Result<wire::OrderId> parse_id(std::string_view text);

inline constexpr std::size_t kMaxWhyBytes = 500;
inline constexpr std::size_t kMaxOrderBytes = 16 << 10;

Result<> check(const wire::Signature& signature);
// All but its id.
Result<> check(const wire::Order& order);

bool fits(const std::string& pattern, const std::string& robot);
// Whether it is for that robot, leaving any area aside. A site has only its own orders.
bool selects(const wire::Order& order, const std::string& robot);
inline bool has_area(const wire::Order& order) { return !order.robots().area().empty(); }
// An order of a later release, which this one cannot obey, is a hold.
inline bool holds(const wire::Order& order) {
  return order.kind() == wire::Order::HOLD || !wire::Order::Kind_IsValid(order.kind());
}
// It is a hold that lets its giver drive that robot. See docs/takeover.md.
bool takes_over(const wire::Order& order, const std::string& robot);
// A recording travels as a limit of this speed, so that nodes of 0.5.0 carry it and drive on.
inline constexpr std::uint32_t kRecordingUmS = 100'000'000;
inline constexpr std::uint32_t kMostRecordedMb = 1'000'000;
inline bool records(const wire::Order& order) {
  return order.kind() == wire::Order::LIMIT && order.limit_um_s() == kRecordingUmS &&
         order.record_mb() > 0;
}
inline bool limits(const wire::Order& order) {
  return order.kind() == wire::Order::LIMIT && !records(order);
}
inline bool restrains(const wire::Order& order) { return holds(order) || limits(order); }

// Both are for a model, and a robot that both bind follows the first.
bool overrides(const wire::Order& order, const wire::Order& other);
// A copy is signed by whoever took it to the site.
inline const std::string& giver_of(const wire::Order& order) {
  return order.first_by().empty() ? order.given().by() : order.first_by();
}
// A joining hold has no date, since each relay must make the same bytes of it.
inline std::optional<std::int64_t> unix_ms_of(const wire::Signature& signature) {
  return signature.unix_ms() == 0 ? std::nullopt : std::optional(signature.unix_ms());
}

// A site that joins a region gives itself this hold, since it may lack the region's orders.
wire::Order joining_hold(const std::string& site, std::uint32_t series);
bool is_joining_hold(const wire::Order& order);

// "hold", "limit", "record", "model" or "clear".
std::string_view verb_of(const wire::Order& order);
// Such as "limit 0.3 m/s".
std::string describe_action(const wire::Order& order);
// Such as "5% of the robots named picker-*".
std::string describe_robots(const wire::Order& order);

}  // namespace leash::orders
