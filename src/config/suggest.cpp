#include "config/suggest.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <numeric>

namespace leash::config {
namespace {

constexpr std::size_t kMaxComparedBytes = 128;

// Levenshtein's, blind to the case of `given`.
std::size_t edit_distance(std::string_view given, std::string_view name) {
  std::vector<std::size_t> row(name.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : given) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 0; i < name.size(); ++i) {
      const std::size_t replaced = diagonal + (std::tolower(letter) == name[i] ? 0 : 1);
      diagonal = row[i + 1];
      row[i + 1] = std::min({replaced, row[i] + 1, row[i + 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::string suggest(std::string_view given, const std::vector<std::string_view>& names) {
  if (names.empty()) return "remove it";
  given = given.substr(0, kMaxComparedBytes);
  const std::string_view nearest = std::ranges::min(
      names, {}, [&](std::string_view name) { return edit_distance(given, name); });
  if (edit_distance(given, nearest) <= std::max<std::size_t>(2, nearest.size() / 3)) {
    return fmt::format("did you mean \"{}\"?", nearest);
  }
  return fmt::format("use one of: {}", fmt::join(names, ", "));
}

}  // namespace leash::config
