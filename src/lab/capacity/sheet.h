// Rows of cells, from a text file as spreadsheets, shells and scripts save it.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace leash::capacity {

class Sheet {
 public:
  // UTF-8, with or without a byte-order mark, or UTF-16 with one.
  static Result<Sheet> load(const std::filesystem::path& file);

  // Moves to the next row, past empty ones and those that start with '#'. False at the end.
  bool next();
  // Goes back to a row, counted from 0. Until now each row had its own separator, since a title
  // says nothing of the table's. This row's holds from here on.
  void start_table(std::size_t row);
  // Trimmed, and without their quotes.
  [[nodiscard]] const std::vector<std::string>& cells() const { return cells_; }
  // Where the row starts, from 1.
  [[nodiscard]] std::size_t line() const { return line_; }
  // As a `sep=` line says, or else a tab, ';' or ','. Zero if the table has one column.
  [[nodiscard]] char separator() const { return separator_; }
  // Whether a quote in this row ran on to the end of the file.
  [[nodiscard]] bool unclosed() const { return quoted_; }

 private:
  explicit Sheet(std::string text);

  void split_row();

  std::string text_;
  std::size_t at_ = 0;
  std::size_t line_ = 0;
  std::size_t lines_read_ = 0;
  std::size_t first_row_at_ = 0;
  char separator_ = 0;
  bool separator_is_kept_ = false;
  bool quoted_ = false;
  std::vector<std::string> cells_;
};

}  // namespace leash::capacity
