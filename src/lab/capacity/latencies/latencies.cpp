#include "lab/capacity/latencies/latencies.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cctype>
#include <cmath>
#include <functional>
#include <map>
#include <optional>
#include <regex>
#include <tuple>

#include "base/try.h"
#include "lab/capacity/latencies/cell.h"
#include "lab/capacity/latencies/sheet.h"
#include "lab/capacity/latencies/table.h"

namespace leash::capacity {
namespace {

using Cells = std::vector<std::string>;

constexpr std::int64_t kSlices = 1000;
// In lower case, as of "latency_ms", "Latency (ms)" and "latencyMs".
Cells words_of(const std::string& heading) {
  static const std::regex kHump("([a-z])([A-Z])");
  const std::string spaced = std::regex_replace(heading.substr(0, kLongestCell), kHump, "$1 $2");
  Cells words;
  boost::split(words, boost::to_lower_copy(spaced), boost::is_any_of(" _-./,:()[]"));
  std::erase(words, "");
  return words;
}

bool has_word(const std::string& heading, std::initializer_list<std::string_view> wanted) {
  const Cells words = words_of(heading);
  return std::ranges::find_first_of(words, wanted) != words.end();
}

double unit_in(const std::string& heading) {
  const Cells words = words_of(heading);
  return words.empty() ? 0 : unit_named(words.back());
}

bool names_a_latency(const std::string& heading) {
  static const std::regex kWords("latenc|duration|elapsed|inference.?time|response.?time",
                                 std::regex::icase);
  return std::regex_search(heading.substr(0, kLongestCell), kWords) || has_word(heading, {"rtt"});
}

// A cell like "1,234" is data, though it may be refused later.
bool is_header(const Cells& row) {
  static const std::regex kFailure(
      R"((time[d _-]*out|error|fail(ed|ure)?|n/?a|null|none)\b.*|#[^ ]*|)", std::regex::icase);
  if (row.size() == 1 && std::regex_match(row[0].substr(0, kLongestCell), kFailure)) return false;
  return std::ranges::none_of(
      row, [](const std::string& cell) { return read_cell(cell, ',').has_value(); });
}

// How plainly a row heads a table of that width.
auto rank_as_header(const Cells& row, std::size_t width, const std::string& wanted) {
  const auto any = [&](auto test) { return std::ranges::any_of(row, test); };
  return std::tuple(row.size() >= width, any([&](const auto& cell) {
                      return !wanted.empty() && boost::iequals(cell, wanted);
                    }),
                    std::min(width, row.size() - std::ranges::count(row, "")) > 1,
                    any([](const auto& cell) { return unit_in(cell) > 0; }), any(names_a_latency));
}

// Moves past any titles, to the headings or the first numbers. A row of words below the headings
// may be a call that failed, and must not pass for one of them.
bool find_table(Sheet& sheet, const std::string& wanted) {
  constexpr std::size_t kMostTitles = 50;
  std::vector<Cells> above;
  bool more = sheet.next();
  for (; more && is_header(sheet.cells()) && above.size() < kMostTitles; more = sheet.next()) {
    above.push_back(sheet.cells());
  }
  if (!more && above.empty()) return false;
  const std::size_t width = more ? sheet.cells().size() : 1;
  std::size_t best = 0;
  for (std::size_t row = 1; row < above.size(); ++row) {
    const auto order =
        rank_as_header(above[row], width, wanted) <=> rank_as_header(above[best], width, wanted);
    if (std::is_gt(order) ||
        (std::is_eq(order) && std::ranges::any_of(above[row], names_a_latency)))
      best = row;
  }
  // With no headings, a lone cell above several is a title.
  if (!above.empty() && above[best].size() == 1 && width > 1 && unit_in(above[best][0]) == 0 &&
      !names_a_latency(above[best][0])) {
    best = above.size();
  }
  sheet.start_table(best);
  return true;
}

// Of a total, a mean or the like, as spreadsheets add them: a row whose only words are such a
// label.
std::optional<std::string> summary_label(const Cells& row) {
  static const std::regex kLabel(
      R"((.* )?(sub-?)?tota+l[es]?( \D*)?|(sum|summe|somme|suma|gesamt\w*|ergebnis|average|avg|mean|)"
      R"(median|mittelwert|moyenne|m(in|ax)(imum)?|count|std|std? ?dev\w*(\.[ps])?|stabw\w*|variance|p\d\d+(\.\d+)?)( \D*)?)",
      std::regex::icase);
  const auto words = [](const std::string& cell) {
    return !cell.empty() && std::isdigit(static_cast<unsigned char>(cell.front())) == 0;
  };
  const auto label = std::ranges::find_if(row, words);
  if (label == row.end() || std::any_of(label + 1, row.end(), words)) return std::nullopt;
  std::string text = label->substr(0, std::min(label->find(':'), kLongestCell));
  return std::regex_match(text, kLabel) ? std::optional(std::move(text)) : std::nullopt;
}

// `first` is the column's first cell below its heading.
bool may_hold_times(const std::string& heading, const std::string& first) {
  if (names_a_latency(heading)) return true;
  return (unit_in(heading) > 0 || read_cell(first, ',').value_or(Reading{}).unit_ms > 0) &&
         !boost::icontains(heading, "stamp") &&
         !has_word(heading, {"start", "started", "begin", "began", "end", "ended", "at"});
}

// As a histogram or a table of percentiles has.
bool weighs_rows(const std::string& heading) {
  return has_word(heading, {"count", "counts", "calls", "frequency", "percentile", "percentiles",
                            "quantile", "quantiles"});
}

// Only a table that has one reading needs no --column.
Result<std::size_t> choose_column(const Cells& headings, const Cells& first,
                                  const std::string& wanted) {
  for (std::size_t at = 0; at < headings.size() && wanted.empty() && first.size() > 1; ++at) {
    if (!weighs_rows(headings[at]) && !(at == 0 && first[0].ends_with('%'))) continue;
    return fail(
        "the column \"{:.100}\" says that a row is not one call; write one call a row, or give "
        "--column if it is",
        headings[at]);
  }
  using Test = std::function<bool(std::size_t)>;
  const std::vector<Test> asked{
      [&](std::size_t at) { return !headings.empty() && boost::iequals(headings[at], wanted); },
      [&](std::size_t at) { return std::to_string(at + 1) == wanted; }};
  const std::vector<Test> evident{[&](std::size_t at) {
    return first.size() == 1 || (!headings.empty() && may_hold_times(headings[at], first[at]));
  }};
  for (const Test& test : wanted.empty() ? evident : asked) {
    std::vector<std::size_t> found;
    for (std::size_t at = 0; at < first.size(); ++at) {
      if (test(at)) found.push_back(at);
    }
    if (found.size() == 1) return found.front();
  }
  if (!headings.empty()) {
    return fail("give --column with one of: {:.400}", fmt::to_string(fmt::join(headings, ", ")));
  }
  return fail("give --column with a number from 1 to {}{}", first.size(),
              first.size() == 2
                  ? ". If the comma is a decimal mark, put a heading above the numbers instead"
                  : "");
}

// Any other column of numbers might have been the times, or have weighed them.
void name_unused(const Cells& headings, const Cells& first, std::size_t times, std::size_t sizes,
                 std::vector<std::string>& remarks) {
  Cells unused;
  for (std::size_t at = 0; at < headings.size(); ++at) {
    if (at != times && at != sizes && read_cell(first[at], ',')) unused.push_back(headings[at]);
  }
  if (unused.empty()) return;
  remarks.push_back(fmt::format(
      R"(Each row was taken as one call, and the column "{:.100}" as its time. Not used: "{:.400}".)",
      headings[times], fmt::to_string(fmt::join(unused, "\", \""))));
}

bool names_a_batch_size(const std::string& heading) {
  static const std::regex kWords("batch([ _-]?size)?|frames", std::regex::icase);
  return std::regex_match(heading.substr(0, kLongestCell), kWords);
}

Result<Measured> scaled_to_one_frame(Calls calls) {
  if (calls.frames.size() < calls.ms.size())
    return Measured{std::move(calls.ms), {}, std::move(calls.remarks)};
  std::map<int, std::vector<double>> by_size;
  for (std::size_t i = 0; i < calls.ms.size(); ++i) by_size[calls.frames[i]].push_back(calls.ms[i]);
  CallTimes medians;
  for (auto& [frames, times] : by_size) {
    std::ranges::sort(times);
    medians[frames] = times[(times.size() - 1) / 2];
  }
  const auto is_no_slower = [](const auto& less, const auto& more) {
    return more.second <= less.second;
  };
  if (calls.may_be_numbered && std::ranges::adjacent_find(medians, is_no_slower) != medians.end()) {
    return fail(
        "the column of batches counts up, but the times do not rise; head it batch_size if it "
        "gives each call's frames, or call if it numbers the calls");
  }
  std::vector<double> curve = TRY(curve_through(medians));
  for (std::size_t i = 0; i < calls.ms.size(); ++i) {
    calls.ms[i] *= curve.front() / medians[calls.frames[i]];
  }
  // One time for each size tells nothing of the spread.
  if (calls.ms.size() == medians.size()) calls.ms.clear();
  return Measured{std::move(calls.ms), std::move(curve), std::move(calls.remarks)};
}

// An Error begins with its line.
Result<Calls> read_rows(Sheet& sheet, const LatencyFile& file) {
  const auto on = [](std::size_t line, const Error& error) {
    return fail("{}: {}", line, error.message);
  };
  const Cells headings = is_header(sheet.cells()) ? sheet.cells() : Cells{};
  const std::size_t first_line = sheet.line();
  const std::size_t width = sheet.cells().size();
  bool more = headings.empty() || sheet.next();
  Cells first = more ? sheet.cells() : Cells{};
  first.resize(width);
  const Result<std::size_t> column = choose_column(headings, first, file.column);
  if (!column) return on(first_line, column.error());
  const double headed_ms = headings.empty() ? 0 : unit_in(headings[*column]);
  const double flagged_ms = unit_named(file.unit);
  if (headed_ms > 0 && flagged_ms > 0 && headed_ms != flagged_ms) {
    return fail("{}: the heading \"{:.100}\" gives another unit than --unit {}; mend one of them",
                first_line, headings[*column], file.unit);
  }
  // It might be a call that failed, in words that are not known.
  const bool doubtful = headings.size() == 1 && headed_ms == 0 && !names_a_latency(headings[0]) &&
                        !boost::iequals(headings[0], file.column);
  const auto sizes = std::ranges::find_if(headings, names_a_batch_size);
  Table table(sheet.separator(), std::max(headed_ms, flagged_ms),
              sizes == headings.end() ? "" : *sizes);
  for (; more; more = sheet.next()) {
    const Cells& cells = sheet.cells();
    if (sheet.unclosed()) return fail("{}: a quote opens here and never closes", sheet.line());
    if (cells == headings && !doubtful) {
      if (const Result<> ended = table.end(); !ended) return on(table.line(), ended.error());
      continue;
    }
    const auto cell = [&](std::size_t at) { return at < cells.size() ? cells[at] : ""; };
    Row row{sheet.line(), cell(*column), cell(sizes - headings.begin()), summary_label(cells)};
    if (!cell(width).empty()) {
      return fail(
          "{}: this row has more cells than the first; put quotes round a cell that holds '{}'",
          sheet.line(), sheet.separator());
    }
    if (const Result<> added = table.add(std::move(row)); !added)
      return on(table.line(), added.error());
  }
  Result<Calls> calls = table.finish();
  if (!calls) return on(table.line(), calls.error());
  name_unused(headings, first, *column, sizes - headings.begin(), calls->remarks);
  if (doubtful) {
    calls->remarks.push_back(
        fmt::format("\"{:.40}\" on line {} was taken for a heading.", headings[0], first_line));
  }
  return calls;
}

}  // namespace

Result<Measured> read_latencies(const LatencyFile& file) {
  const std::string name = file.path.string();
  Sheet sheet = TRY(Sheet::load(file.path));
  Result<Calls> calls = find_table(sheet, file.column) ? read_rows(sheet, file) : Calls();
  if (!calls) return fail("{}:{}", name, calls.error().message);
  if (calls->ms.empty()) return fail("{}: it holds no latencies; write one a line", name);
  Result<Measured> measured = scaled_to_one_frame(std::move(*calls));
  if (!measured) return fail("{}: {}", name, measured.error().message);
  std::ranges::sort(measured->latencies_ms);
  return measured;
}

std::vector<double> condensed(const std::vector<double>& sorted_ms) {
  const auto count = std::ssize(sorted_ms);
  if (count <= kSlices) return sorted_ms;
  // Each latency is kSlices wide and each slice `count`, so that slices are exactly equal.
  std::vector<double> slices(kSlices);
  for (std::int64_t at = 0; at < count * kSlices;) {
    const std::int64_t end = std::min((at / kSlices + 1) * kSlices, (at / count + 1) * count);
    slices[at / count] += sorted_ms[at / kSlices] * static_cast<double>(end - at);
    at = end;
  }
  for (double& ms : slices) ms = std::round(ms / static_cast<double>(count) * 1e3) / 1e3;
  return slices;
}

}  // namespace leash::capacity
