// Reads TOML configs and scenarios. Ask for every key, then call finish() once:
//
//   config::Table root = document->root();
//   const auto slots = root.integer("slots", 1, {1, 64});
//   if (Result<> read = document->finish(); !read) return tl::unexpected(read.error());
//
// A getter returns its fallback for a key that is absent or wrong. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "units/units.h"

namespace leash::config {

inline constexpr std::size_t kMaxFileBytes = 4 * 1024 * 1024;
inline constexpr std::size_t kMaxKeyParts = 16;

// Both ends are allowed.
struct Range {
  double low = 0;
  double high = 0;
};

struct Section;  // Hidden, since toml++ is slow to compile.

// A handle to one table, valid while its Document lives.
class Table {
 public:
  explicit Table(Section& section) : section_(&section) {}

  bool has(std::string_view key);
  // Refuses the table unless it has `key`. `example` is a value as it would be written.
  void require(std::string_view key, std::string_view example);
  // Records a problem that the getters cannot see. It reads "FILE:LINE: KEY: problem".
  void refuse(std::string_view key, std::string_view problem);

  bool boolean(std::string_view key, bool fallback);
  double number(std::string_view key, double fallback, Range range);
  std::int64_t integer(std::string_view key, std::int64_t fallback, Range range);
  // The key's name ends in _ms or _s, and `range` is in that unit.
  Duration duration(std::string_view key, Duration fallback, Range range);
  std::string text(std::string_view key, std::string_view fallback = "");
  // Relative to the file's folder. Empty if absent.
  std::filesystem::path path(std::string_view key);
  // A path that must be there. `example` is as for require().
  std::filesystem::path folder(std::string_view key, std::string_view example);
  // Lists are empty if absent. A lone value reads as a list of one.
  std::vector<double> numbers(std::string_view key, Range range);
  std::vector<std::string> texts(std::string_view key);

  // One of the named values.
  template <typename T>
  T choice(std::string_view key, T fallback,
           std::initializer_list<std::pair<std::string_view, T>> options) {
    std::vector<std::string_view> names;
    for (const auto& option : options) names.push_back(option.first);
    const std::size_t index = choice_index(key, names);
    return index < names.size() ? options.begin()[index].second : fallback;
  }
  // An index into `names`, or names.size() if the key is absent or wrong.
  std::size_t choice_index(std::string_view key, const std::vector<std::string_view>& names);

  // [key]. An absent table reads as an empty one. Asking again gives the same table.
  Table table(std::string_view key);
  // [[key]].
  std::vector<Table> tables(std::string_view key);

 private:
  Section* section_;
};

class Document {
 public:
  static Result<Document> load(const std::filesystem::path& file);
  // `file` is only named in errors, and anchors relative paths.
  static Result<Document> parse(std::string text, const std::filesystem::path& file);

  Table root();
  [[nodiscard]] const std::string& text() const;
  // The first wrong value, else the first key that nobody asked for, else the first missing one.
  [[nodiscard]] Result<> finish() const;

  struct State;

 private:
  explicit Document(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace leash::config
