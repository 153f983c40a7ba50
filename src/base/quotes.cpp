#include "base/quotes.h"

#include <fmt/ranges.h>

#include <array>

namespace leash {

// Even fmt 8.1 escapes the texts in a list.
std::string in_quotes(std::string_view text) {
  const std::string list = fmt::format("{}", std::array{text});
  return list.substr(1, list.size() - 2);
}

}  // namespace leash
