// Cells of CSV files, as in RFC 4180.
#pragma once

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

}  // namespace leash
