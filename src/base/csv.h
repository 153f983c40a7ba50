// Cells of CSV files, as in RFC 4180.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace leash {

// Text that a spreadsheet would run as a formula gets an apostrophe before it. So does such text
// behind apostrophes of its own, so that a reader can take one off. Not for numbers.
inline std::string csv_text(std::string_view text) {
  const std::size_t sign = text.find_first_of("=+-@\t\r");
  std::string cell = sign != text.npos && sign == text.find_first_not_of('\'') ? "'" : "";
  if (text.find_first_of(",\"\r\n") == text.npos) return cell.append(text);
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return '"' + cell + '"';
}

// Millionths as a decimal: exact, and never with an exponent.
inline std::string csv_micro(std::int64_t micro) {
  // With seven digits, the fraction has its zeros in front, and its 1 gives way to the point.
  const fmt::format_int fraction(1'000'000 + std::abs(micro % 1'000'000));
  std::string cell(micro < 0 ? 1 : 0, '-');
  cell.append(fmt::format_int(std::abs(micro / 1'000'000)).c_str()).push_back('.');
  return cell.append(fraction.data() + 1, 6);
}

}  // namespace leash
