// What it takes to write a random scenario file.
#pragma once

#include <fmt/core.h>

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/random.h"

namespace leash::search {

// The order in which a call's arguments are worked out varies by compiler, so each draw should be a
// statement of its own.
class Dice : public Random {
 public:
  Dice(std::string_view purpose, std::uint64_t seed) : Random(stable_hash(purpose, seed)) {}

  // Each order of magnitude is as likely.
  double scattered(double low, double high) { return low * std::pow(high / low, uniform()); }
  int scattered(int low, int high) { return static_cast<int>(scattered(1.0 * low, high + 1.0)); }
  int below(std::size_t count) { return static_cast<int>((*this)() % count); }
  template <typename T>
  T one_of(std::initializer_list<T> options) {
    return options.begin()[below(options.size())];
  }
};

// A TOML table.
class Table {
 public:
  explicit Table(std::string_view head) : text_(fmt::format("\n{}\n", head)) {}

  // Returns the value as it was written.
  template <typename T>
  T set(std::string_view key, T value) {
    if constexpr (std::is_floating_point_v<T>) value = std::round(value * 1e3) / 1e3;
    if constexpr (std::is_arithmetic_v<T>) {
      text_ += fmt::format("{} = {}\n", key, value);
    } else {
      text_ += fmt::format("{} = \"{}\"\n", key, value);
    }
    return value;
  }
  void set_range(std::string_view key, double low, double high) {
    set_list(key, fmt::format("{}, {}", low, high));
  }
  void set_list(std::string_view key, std::string_view items) {
    text_ += fmt::format("{} = [{}]\n", key, items);
  }
  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  std::string text_;
};

inline Table fault_of(std::string_view kind, std::string_view target) {
  Table table("[[faults]]");
  table.set("kind", kind);
  table.set("target", target);
  return table;
}

// A way for servers to be of no use while they still answer their relays.
inline Table server_fault_of(Dice& dice, std::string_view target, double median_ms) {
  const std::string_view kind =
      dice.one_of({"rejects", "wrong_plans", "short_plans", "loses_requests", "slow"});
  Table table = fault_of(kind, target);
  if (kind == "slow") table.set("factor", dice.scattered(700.0, 2000.0) / median_ms);
  return table;
}

}  // namespace leash::search
