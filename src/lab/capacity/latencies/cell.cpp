#include "lab/capacity/latencies/cell.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <regex>

#include "base/try.h"

namespace leash::capacity {
namespace {

struct Unit {
  std::string_view name;
  double ms;
};

constexpr auto kUnits = std::to_array<Unit>({
    {"ms", 1},    {"msec", 1},    {"msecs", 1},    {"millis", 1},         {"milliseconds", 1},
    {"s", 1e3},   {"sec", 1e3},   {"secs", 1e3},   {"seconds", 1e3},      {"us", 1e-3},
    {"µs", 1e-3}, {"μs", 1e-3},   {"usec", 1e-3},  {"micros", 1e-3},      {"microseconds", 1e-3},
    {"ns", 1e-6}, {"nsec", 1e-6}, {"nanos", 1e-6}, {"nanoseconds", 1e-6},
});

tl::unexpected<Error> no_time(std::string_view cell) {
  return fail("\"{:.40}\" is no time; for a call that failed, write how long it took", cell);
}

}  // namespace

double unit_named(std::string_view word) {
  const auto unit =
      std::ranges::find_if(kUnits, [&](const Unit& known) { return word == known.name; });
  return unit == kUnits.end() ? 0 : unit->ms;
}

Result<Reading> read_cell(std::string cell, char separator) {
  static const std::regex kThousands(R"([1-9]\d{0,2}(,\d{3})+(\.\d*)?[^\d,.]*)");
  const std::string written = cell.substr(0, kLongestCell);
  if (written.find(',') != written.npos) {
    if (separator == ';' || !std::regex_match(written, kThousands)) {
      std::ranges::replace(cell, ',', '.');
    } else if (separator == ',' || cell.find('.') != cell.npos) {
      std::erase(cell, ',');
    } else {
      return fail("the comma in \"{}\" may mark thousands or decimals; write numbers like 1234.5",
                  written);
    }
  }
  Reading reading;
  const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), reading.value);
  const std::string rest =
      *end == 0 ? "" : boost::to_lower_copy(boost::trim_copy(std::string(end)));
  reading.unit_ms = unit_named(rest);
  if (error != std::errc() || (!rest.empty() && reading.unit_ms == 0)) return no_time(written);
  return reading;
}

Result<double> read_ms(const std::string& cell, char separator, double stated_ms) {
  const Reading reading = TRY(read_cell(cell, separator));
  if (!std::isfinite(reading.value)) return no_time(cell);
  const double unit_ms = reading.unit_ms > 0 ? reading.unit_ms : stated_ms;
  if (unit_ms == 0)
    return fail("nothing says what unit {} is in; give --unit ms, s, us or ns", cell);
  return reading.value * unit_ms;
}

}  // namespace leash::capacity
