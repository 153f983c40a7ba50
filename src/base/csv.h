// Cells of CSV files, as in RFC 4180.
#pragma once

#include <fmt/compile.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace leash {

// Text that a spreadsheet would run as a formula gets an apostrophe before it. Not for numbers.
inline std::string csv_text(std::string_view text) {
  std::string cell = text.find_first_of("=+-@\t\r") == 0 ? "'" : "";
  if (text.find_first_of(",\"\r\n") == text.npos) return cell.append(text);
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return '"' + cell + '"';
}

// Millionths as a decimal: exact, and never with an exponent.
inline std::string csv_micro(std::int64_t micro) {
  return fmt::format(FMT_COMPILE("{}{}.{:06}"), micro < 0 ? "-" : "", std::abs(micro / 1'000'000),
                     std::abs(micro % 1'000'000));
}

}  // namespace leash
