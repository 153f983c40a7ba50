// Rows of cells, from a text file as spreadsheets, shells and scripts save it.
#pragma once

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <cerrno>
#include <cstddef>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <regex>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace leash::capacity {

class Sheet {
 public:
  // UTF-8, with or without a byte-order mark, or UTF-16 with one.
  static Result<Sheet> load(const std::filesystem::path& file) {
    std::ifstream stream(file, std::ios::binary);
    std::string text;
    for (std::array<char, 1 << 16> chunk{}; stream && text.size() <= kMaxBytes;) {
      text.append(chunk.data(), stream.read(chunk.data(), chunk.size()).gcount());
    }
    if (!stream && !stream.eof()) {
      return fail("{}: cannot read it: {}", file.string(), std::strerror(errno));
    }
    if (text.size() > kMaxBytes) {
      return fail("{}: over the limit of {} MiB; give a sample of its rows", file.string(),
                  kMaxBytes >> 20);
    }
    text = to_utf8(std::move(text));
    if (text.find('\0') != text.npos) {
      return fail("{}: this is not text; save it as CSV", file.string());
    }
    return Sheet(std::move(text));
  }

  // Moves to the next row, past empty ones and comments. False at the end.
  bool next() {
    while (at_ < text_.size()) {
      line_ = lines_read_ + 1;
      const std::size_t start = at_;
      // Last, since a comma may also stand inside a number.
      for (const char separator : std::string_view(separator_is_kept_ ? "" : "\t;,")) {
        separator_ = separator;
        split_row();
        at_ = start;
        lines_read_ = line_ - 1;
        if (cells_.size() > 1) break;
        separator_ = 0;
      }
      split_row();
      // A lone "" is how a missing value is written, so that it is no empty line.
      const bool missing = cells_.size() == 1 && text_[start] == '"';
      if (missing || !std::ranges::all_of(cells_, &std::string::empty)) return true;
    }
    return false;
  }

  // Goes back to a row, counted from 0. Until now each row had its own separator, since a title
  // says nothing of the table's. This row's holds from here on.
  void start_table(std::size_t row) {
    at_ = first_row_at_;
    lines_read_ = 0;
    for (std::size_t passed = 0; passed <= row; ++passed) next();
    separator_is_kept_ = true;
  }

  // Trimmed, and without their quotes.
  [[nodiscard]] const std::vector<std::string>& cells() const { return cells_; }
  // Where the row starts, from 1.
  [[nodiscard]] std::size_t line() const { return line_; }
  // As a `sep=` line says, or else a tab, ';' or ','. Zero if the table has one column.
  [[nodiscard]] char separator() const { return separator_; }
  // Whether a quote in this row ran on to the end of the file.
  [[nodiscard]] bool unclosed() const { return quoted_; }

 private:
  static constexpr std::size_t kMaxBytes = std::size_t{256} << 20;
  static constexpr std::string_view kUtf8Mark = "\xef\xbb\xbf";

  static std::string to_utf8(std::string text) {
    const bool low_first = text.starts_with("\xff\xfe");
    if (low_first || text.starts_with("\xfe\xff")) {
      std::u16string units(text.size() / 2, 0);
      const auto byte = [&](std::size_t at) { return static_cast<unsigned char>(text[at]); };
      for (std::size_t i = 0; i < units.size(); ++i) {
        units[i] = static_cast<char16_t>(byte(2 * i + low_first) << 8 | byte(2 * i + !low_first));
      }
      text = boost::locale::conv::utf_to_utf<char>(units);
    }
    if (text.starts_with(kUtf8Mark)) text.erase(0, kUtf8Mark.size());
    return text;
  }

  explicit Sheet(std::string text) : text_(std::move(text)) {
    // Excel's way to name the separator.
    static const std::regex kNamed("\"?sep=([^\r\n])\"?[ ,;\t]*(?=[\r\n])", std::regex::icase);
    const std::string start = text_.substr(0, 100);
    if (std::smatch line;
        std::regex_search(start, line, kNamed, std::regex_constants::match_continuous)) {
      separator_ = line.str(1).front();
      separator_is_kept_ = true;
      at_ = first_row_at_ = static_cast<std::size_t>(line.length());
    }
  }

  void split_row() {
    cells_.assign(1, "");
    // With no space after it, a '#' may begin a cell, such as #N/A.
    const bool comment = text_[at_] == '#' && std::strchr(" \t\r\n", text_[at_ + 1]) != nullptr;
    for (quoted_ = false; at_ < text_.size();) {
      const char letter = text_[at_++];
      const char following = text_[at_];
      if (letter == '\r' && following == '\n') continue;
      if (letter == '\n' || letter == '\r') {
        ++lines_read_;
        if (!quoted_) break;
      }
      if (comment) continue;
      std::string& cell = cells_.back();
      if (quoted_ && letter == '"' && following == '"') {
        cell += text_[at_++];
      } else if (letter == '"' && (quoted_ || cell.find_first_not_of(' ') == cell.npos)) {
        quoted_ = !quoted_;
      } else if (letter == separator_ && !quoted_) {
        cells_.emplace_back();
      } else {
        cell += letter;
      }
    }
    for (std::string& cell : cells_) {
      boost::trim_if(cell, [](char letter) { return letter == ' ' || letter == '\t'; });
    }
  }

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
