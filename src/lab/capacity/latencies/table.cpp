#include "lab/capacity/latencies/table.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <numeric>
#include <regex>

#include "base/try.h"
#include "lab/capacity/latencies/cell.h"
#include "lab/scenario/scenario.h"

namespace leash::capacity {
namespace {

bool is_sum(double ms, double sum) { return std::abs(ms - sum) <= 1e-3 * sum; }

}  // namespace

Result<> Table::add(Row row) {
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

Result<> Table::end() {
  for (const Row& held : std::exchange(held_, {})) {
    if (!may_sum_up(held)) {
      line_ = held.line;
      return fail(
          "\"{:.40}\" reads like a summary, but is slower than every call; delete the row, or "
          "rename it if it is a call",
          held.label.value_or(""));
    }
    leave_out(held.line);
  }
  subtotal_ = 0;
  return {};
}

bool Table::may_sum_up(const Row& row) const {
  constexpr double kRounding = 1.01;
  const double ms = read_ms(row.time, separator_, stated_ms_).value_or(0);
  const double written = read_cell(row.time, separator_).value_or(Reading{}).value;
  return ms <= kRounding * longest_ || is_sum(ms, subtotal_) || is_sum(ms, total_) ||
         written == static_cast<double>(calls_.ms.size());
}

Result<Calls> Table::finish() {
  TRY(end());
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
  calls_.may_be_numbered = counts_up_ && !boost::icontains(sizes_, "size");
  if (bad_size_at_ && !calls_.may_be_numbered) {
    line_ = *bad_size_at_;
    return fail("a batch size must be a whole number from 1 to {}", lab::kMaxBatch);
  }
  if (bad_size_at_) {
    calls_.remarks.push_back(fmt::format(
        "The column \"{}\" was taken to number the batches, and each time as one frame's.",
        sizes_));
  }
  if (left_out_ > 0) {
    calls_.remarks.push_back(fmt::format("Left out as totals or the like: {} row{}, from line {}.",
                                         left_out_, left_out_ == 1 ? "" : "s", first_left_out_));
  }
  return std::move(calls_);
}

Result<> Table::add_call(const Row& row) {
  line_ = row.line;
  const double ms = TRY(read_ms(row.time, separator_, stated_ms_));
  if (!(ms >= lab::kModelMs.low && ms <= lab::kModelMs.high)) {
    return fail("{:g} ms is not from {} to {} ms; are the column and the unit right?", ms,
                lab::kModelMs.low, lab::kModelMs.high);
  }
  calls_.ms.push_back(ms);
  subtotal_ += ms;
  total_ += ms;
  longest_ = std::max(longest_, ms);
  if (!sizes_.empty()) note_size(read_cell(row.frames, ',').value_or(Reading{.value = NAN}).value);
  return separator_ == ',' ? note_commas(row, ms) : note_marks(row, ms);
}

void Table::note_size(double size) {
  counts_up_ &= calls_.ms.size() == 1 || size == last_size_ || size == last_size_ + 1;
  last_size_ = size;
  if (size >= 1 && size <= lab::kMaxBatch && size == std::floor(size)) {
    calls_.frames.push_back(static_cast<int>(size));
  } else if (!bad_size_at_) {
    bad_size_at_ = line_;
  }
}

Result<> Table::note_marks(const Row& row, double ms) {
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

Result<> Table::note_commas(const Row& row, double ms) {
  static const std::regex kLikeThousands(R"([1-9]\d{0,2},\d{3}[^\d.,]*)");
  constexpr double kImplausibleMs = 20'000;
  if (row.time.find(',') == row.time.npos || row.time.find('.') != row.time.npos) return {};
  const bool like_thousands = std::regex_match(row.time.substr(0, kLongestCell), kLikeThousands);
  if (like_thousands && !doubtful_) doubtful_ = row;
  has_decimal_comma_ |= !like_thousands && std::ranges::count(row.time, ',') == 1;
  has_implausible_ |= has_decimal_comma_ || (like_thousands && ms > kImplausibleMs);
  return {};
}

void Table::leave_out(std::size_t line) {
  first_left_out_ = left_out_++ == 0 ? line : std::min(first_left_out_, line);
}

}  // namespace leash::capacity
