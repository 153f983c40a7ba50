// A time, as people write one in a cell of a sheet.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/result.h"

namespace leash::capacity {

// No number or heading is longer, and std::regex takes stack for each letter.
inline constexpr std::size_t kLongestCell = 200;

// In milliseconds, or zero if the word is no unit.
double unit_named(std::string_view word);

struct Reading {
  double value = 0;
  double unit_ms = 0;  // Zero if the cell has none.
};

Result<Reading> read_cell(std::string cell, char separator);
// `stated_ms` is the unit of the column or of the flag, or zero.
Result<double> read_ms(const std::string& cell, char separator, double stated_ms);

}  // namespace leash::capacity
