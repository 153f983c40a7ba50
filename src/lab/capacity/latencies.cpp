#include "lab/capacity/latencies.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <cctype>
#include <charconv>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <regex>
#include <set>
#include <tuple>

#include "base/try.h"
#include "lab/capacity/sheet.h"
#include "lab/scenario/scenario.h"

namespace leash::capacity {
namespace {

using Cells = std::vector<std::string>;

constexpr std::int64_t kSlices = 1000;
// No number or heading is longer, and std::regex takes stack for each letter.
constexpr std::size_t kLongestCell = 200;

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

// In milliseconds, or zero if the word is no unit.
double unit_named(std::string_view word) {
  const auto unit =
      std::ranges::find_if(kUnits, [&](const Unit& known) { return word == known.name; });
  return unit == kUnits.end() ? 0 : unit->ms;
}

// As in "latency_ms", "Latency (ms)" and "latencyMs".
double unit_in(const std::string& heading) {
  static const std::regex kHump("([a-z])([A-Z])");
  const std::string spaced = std::regex_replace(heading.substr(0, kLongestCell), kHump, "$1 $2");
  Cells words;
  boost::split(words, boost::to_lower_copy(spaced), boost::is_any_of(" _-./,:()[]"));
  std::erase(words, "");
  return words.empty() ? 0 : unit_named(words.back());
}

bool names_a_latency(const std::string& heading) {
  static const std::regex kWords("latenc|duration|elapsed|inference.?time|response.?time|rtt",
                                 std::regex::icase);
  return std::regex_search(heading.substr(0, kLongestCell), kWords);
}

struct Reading {
  double value = 0;
  double unit_ms = 0;  // Zero if the cell has none.
};

tl::unexpected<Error> no_time(std::string_view cell) {
  return fail("\"{:.40}\" is no time; for a call that failed, write how long it took", cell);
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
      R"(median|mittelwert|moyenne|m(in|ax)(imum)?|count|std ?(dev)?|p\d\d+(\.\d+)?)( \D*)?)",
      std::regex::icase);
  const auto words = [](const std::string& cell) {
    return !cell.empty() && std::isdigit(static_cast<unsigned char>(cell.front())) == 0;
  };
  const auto label = std::ranges::find_if(row, words);
  if (label == row.end() || std::any_of(label + 1, row.end(), words)) return std::nullopt;
  std::string text = label->substr(0, std::min(label->find(':'), kLongestCell));
  return std::regex_match(text, kLabel) ? std::optional(std::move(text)) : std::nullopt;
}

bool is_sum(double ms, double sum) { return std::abs(ms - sum) <= 1e-3 * sum; }

Result<std::size_t> choose_column(const Cells& headings, std::size_t width,
                                  const std::string& wanted) {
  using Test = std::function<bool(std::size_t)>;
  const auto headed = [&](auto test) {
    return [&headings, test](std::size_t at) { return !headings.empty() && test(headings[at]); };
  };
  const auto timed = [](const std::string& heading) { return unit_in(heading) > 0; };
  const std::vector<Test> asked{
      headed([&](const std::string& heading) { return boost::iequals(heading, wanted); }),
      [&](std::size_t at) { return std::to_string(at + 1) == wanted; }};
  const std::vector<Test> evident{[](std::size_t) { return true; }, headed(names_a_latency),
                                  headed([&](const std::string& heading) {
                                    return timed(heading) && !boost::icontains(heading, "stamp");
                                  })};
  for (const Test& test : wanted.empty() ? evident : asked) {
    std::vector<std::size_t> found;
    for (std::size_t at = 0; at < width; ++at) {
      if (test(at)) found.push_back(at);
    }
    if (found.size() == 1) return found.front();
  }
  if (headings.empty()) return fail("give --column with a number from 1 to {}", width);
  return fail("give --column with one of: {:.400}", fmt::to_string(fmt::join(headings, ", ")));
}

// `stated_ms` is the unit of the column or of the flag, or zero.
Result<double> read_ms(const std::string& cell, char separator, double stated_ms) {
  const Reading reading = TRY(read_cell(cell, separator));
  if (!std::isfinite(reading.value)) return no_time(cell);
  const double unit_ms = reading.unit_ms > 0 ? reading.unit_ms : stated_ms;
  if (unit_ms == 0)
    return fail("nothing says what unit {} is in; give --unit ms, s, us or ns", cell);
  return reading.value * unit_ms;
}

struct Calls {
  std::vector<double> ms;
  std::vector<int> frames;  // As many, or else the file does not give them.
  std::vector<std::string> remarks;
};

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
  std::vector<double> curve = TRY(curve_through(medians));
  for (std::size_t i = 0; i < calls.ms.size(); ++i) {
    calls.ms[i] *= curve.front() / medians[calls.frames[i]];
  }
  // One time for each size tells nothing of the spread.
  if (calls.ms.size() == medians.size()) calls.ms.clear();
  return Measured{std::move(calls.ms), std::move(curve), std::move(calls.remarks)};
}

struct Row {
  std::size_t line = 0;
  std::string time;
  std::string frames;
  std::optional<std::string> label;  // If it reads like a summary.
};

// Tells a table's calls from its summaries. An Error is about line().
class Table {
 public:
  // `sizes` is the heading of the batch sizes, or empty.
  Table(char separator, double stated_ms, std::string sizes)
      : separator_(separator), stated_ms_(stated_ms), sizes_(std::move(sizes)) {}

  [[nodiscard]] std::size_t line() const { return line_; }

  // A summary ends its table, or is the sum of the calls above it. Otherwise the label is a call's.
  Result<> add(Row row) {
    constexpr std::size_t kMostSummaries = 100;
    // A table may end on a subtotal and a total of one name, but not on three.
    if (row.label && std::ranges::count(held_, row.label, &Row::label) == 2)
      calls_labels_.insert(*row.label);
    if (row.label && !calls_labels_.contains(*row.label) && held_.size() < kMostSummaries) {
      held_.push_back(std::move(row));
      return {};
    }
    for (const Row& held : std::exchange(held_, {})) {
      if (is_sum(read_ms(held.time, separator_, stated_ms_).value_or(-1), subtotal_)) {
        leave_out(held.line);
        subtotal_ = 0;
      } else {
        calls_labels_.insert(*held.label);
        TRY(add_call(held));
      }
    }
    return add_call(row);
  }

  // Another may follow, if files were joined.
  void end() {
    for (const Row& held : std::exchange(held_, {})) leave_out(held.line);
    subtotal_ = 0;
  }

  Result<Calls> finish() {
    end();
    // A sum under a column needs no label.
    constexpr std::size_t kFewestTerms = 3;
    std::vector<double>& ms = calls_.ms;
    if (calls_.frames.size() < ms.size() && ms.size() > kFewestTerms &&
        is_sum(ms.back(), std::reduce(ms.begin(), ms.end() - 1))) {
      ms.pop_back();
      leave_out(line_);
    }
    if (doubtful_ && !shows_decimals_ && (has_whole_ || has_implausible_)) {
      line_ = doubtful_->line;
      return fail("the mark in \"{}\" may be for thousands or decimals; write numbers like 1234.5",
                  doubtful_->time);
    }
    if (bad_size_at_ && (!counts_up_ || boost::icontains(sizes_, "size"))) {
      line_ = *bad_size_at_;
      return fail("a batch size must be a whole number from 1 to {}", lab::kMaxBatch);
    }
    if (bad_size_at_) {
      calls_.remarks.push_back(fmt::format(
          "The column \"{}\" was taken to number the batches, and each time as one frame's.",
          sizes_));
    }
    if (left_out_ > 0) {
      calls_.remarks.push_back(
          fmt::format("Left out as totals or the like: {} row{}, from line {}.", left_out_,
                      left_out_ == 1 ? "" : "s", first_left_out_));
    }
    return std::move(calls_);
  }

 private:
  Result<> add_call(const Row& row) {
    line_ = row.line;
    const double ms = TRY(read_ms(row.time, separator_, stated_ms_));
    if (!(ms >= lab::kModelMs.low && ms <= lab::kModelMs.high)) {
      return fail("{:g} ms is not from {} to {} ms; are the column and the unit right?", ms,
                  lab::kModelMs.low, lab::kModelMs.high);
    }
    calls_.ms.push_back(ms);
    subtotal_ += ms;
    if (!sizes_.empty())
      note_size(read_cell(row.frames, ',').value_or(Reading{.value = NAN}).value);
    return separator_ == ',' ? Result<>() : note_marks(row, ms);
  }

  void note_size(double size) {
    counts_up_ &= calls_.ms.size() == 1 || size == last_size_ || size == last_size_ + 1;
    last_size_ = size;
    if (size >= 1 && size <= lab::kMaxBatch && size == std::floor(size)) {
      calls_.frames.push_back(static_cast<int>(size));
    } else if (!bad_size_at_) {
      bad_size_at_ = line_;
    }
  }

  // Where commas do not divide the cells, either mark may stand for thousands.
  Result<> note_marks(const Row& row, double ms) {
    static const std::regex kLikeThousands(R"([1-9]\d{0,2}[.,]\d{3}[^\d.,]*)");
    constexpr double kImplausibleMs = 10;
    const bool point = row.time.find('.') != row.time.npos;
    const bool comma = row.time.find(',') != row.time.npos;
    has_point_ |= point;
    has_decimal_comma_ |= comma && !point;
    if (separator_ == ';' && has_decimal_comma_ && has_point_) {
      return fail("beside decimal commas, a point may mark thousands; write numbers like 1234,5");
    }
    if (!point && !comma) {
      has_whole_ = true;
    } else if (shows_decimals_ ||
               !std::regex_match(row.time.substr(0, kLongestCell), kLikeThousands)) {
      shows_decimals_ = true;
    } else {
      if (!doubtful_) doubtful_ = row;
      has_implausible_ |= ms < kImplausibleMs;
    }
    return {};
  }

  void leave_out(std::size_t line) {
    first_left_out_ = left_out_++ == 0 ? line : std::min(first_left_out_, line);
  }

  char separator_;
  double stated_ms_;
  std::string sizes_;
  std::size_t line_ = 0;
  Calls calls_;

  std::vector<Row> held_;
  std::set<std::string> calls_labels_;
  double subtotal_ = 0;
  std::size_t left_out_ = 0;
  std::size_t first_left_out_ = 0;

  std::optional<std::size_t> bad_size_at_;
  double last_size_ = 0;
  bool counts_up_ = true;

  std::optional<Row> doubtful_;  // The first whose mark may be for thousands.
  bool shows_decimals_ = false;
  bool has_whole_ = false;
  bool has_implausible_ = false;
  bool has_point_ = false;
  bool has_decimal_comma_ = false;
};

// An Error begins with its line.
Result<Calls> read_rows(Sheet& sheet, const LatencyFile& file) {
  const auto on = [](std::size_t line, const Error& error) {
    return fail("{}: {}", line, error.message);
  };
  const Cells headings = is_header(sheet.cells()) ? sheet.cells() : Cells{};
  const std::size_t first_line = sheet.line();
  const std::size_t width = sheet.cells().size();
  const Result<std::size_t> column = choose_column(headings, width, file.column);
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
  for (bool more = headings.empty() || sheet.next(); more; more = sheet.next()) {
    const Cells& cells = sheet.cells();
    if (sheet.unclosed()) return fail("{}: a quote opens here and never closes", sheet.line());
    if (cells == headings && !doubtful) {
      table.end();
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
