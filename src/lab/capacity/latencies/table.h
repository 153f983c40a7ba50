// The calls in a table of latencies, row by row.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"

namespace leash::capacity {

struct Calls {
  std::vector<double> ms;
  std::vector<int> frames;       // As many, or else the file does not give them.
  bool may_be_numbered = false;  // Those may only number the calls.
  std::vector<std::string> remarks;
};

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
  Result<> add(Row row);

  // Another may follow, if files were joined.
  Result<> end();

  Result<Calls> finish();

 private:
  Result<> add_call(const Row& row);

  // Whether the calls so far could give that figure.
  [[nodiscard]] bool may_sum_up(const Row& row) const;

  void note_size(double size);

  // Where commas do not divide the cells, either mark may stand for thousands.
  Result<> note_marks(const Row& row, double ms);

  // In quotes, a comma is taken to mark thousands wherever it can, unless the column belies that.
  Result<> note_commas(const Row& row, double ms);

  void leave_out(std::size_t line);

  char separator_;
  double stated_ms_;
  std::string sizes_;
  std::size_t line_ = 0;
  Calls calls_;

  std::vector<Row> held_;
  std::set<std::string> calls_labels_;
  double subtotal_ = 0;
  double total_ = 0;
  double longest_ = 0;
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

}  // namespace leash::capacity
