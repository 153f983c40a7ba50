#include "config/document.h"

#include <toml++/toml.h>

#include <algorithm>
#include <cassert>
#include <cerrno>
#include <cmath>
#include <cstring>
#include <deque>
#include <fstream>
#include <optional>
#include <set>

#include "base/time.h"
#include "config/suggest.h"

namespace leash::config {
namespace {

// Where the string that opens at `at` ends.
std::size_t end_of_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string triple(3, quote);
  const std::string_view close(triple.data(), text.substr(at).starts_with(triple) ? 3 : 1);
  for (at += close.size(); at < text.size() && !text.substr(at).starts_with(close); ++at) {
    if (quote == '"' && text[at] == '\\') ++at;
  }
  return close.size() == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

// toml++ recurses once for each part of a dotted key, and bounds only the nesting of values.
std::optional<std::size_t> line_of_deep_key(std::string_view text) {
  std::size_t parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '"' || letter == '\'') {
      at = end_of_string(text, at);
    } else if (letter == '#') {
      at = text.find('\n', at);
    } else if (letter == '.' && ++parts > kMaxKeyParts) {
      return std::ranges::count(text.substr(0, at), '\n') + 1;
    } else {
      if (letter == ',' || letter == '=' || letter == '\n') parts = 1;
      ++at;
    }
  }
  return std::nullopt;
}

std::optional<double> number_in(const toml::node& node, Range range) {
  std::optional<double> value = node.value_exact<double>();
  if (node.is_integer()) value = static_cast<double>(node.as_integer()->get());
  return value >= range.low && value <= range.high ? value : std::nullopt;
}

std::vector<const toml::node*> elements(const toml::node* node) {
  if (node == nullptr) return {};
  if (!node->is_array()) return {node};
  std::vector<const toml::node*> nodes;
  for (const toml::node& element : *node->as_array()) nodes.push_back(&element);
  return nodes;
}

}  // namespace

struct Section {
  // Notes that `key` is a known one. Null if the table lacks it.
  const toml::node* find(std::string_view key) {
    known.emplace(key);
    return table != nullptr ? table->get(key) : nullptr;
  }
  // At the key's line, or the table's if it lacks the key.
  [[nodiscard]] Error error(std::string_view key, std::string_view problem) const;
  Section& open(std::string_view key, const toml::table* child);

  Document::State& document;
  const toml::table* table;  // Null stands for an absent one.
  std::string prefix;        // Such as "limits.".
  std::set<std::string, std::less<>> known;
};

struct Document::State {
  std::filesystem::path file;
  std::string text;
  toml::table root;
  std::deque<Section> sections;
  std::optional<Error> wrong;
  std::optional<Error> missing;
};

Error Section::error(std::string_view key, std::string_view problem) const {
  const toml::node* node = table != nullptr && table->contains(key) ? table->get(key) : table;
  const toml::source_index line = node != nullptr ? node->source().begin.line : 1;
  return {fmt::format("{}:{}: {}{:.100}: {}", document.file.string(), line, prefix, key, problem)};
}

Section& Section::open(std::string_view key, const toml::table* child) {
  return document.sections.emplace_back(
      Section{document, child, fmt::format("{}{}.", prefix, key)});
}

Result<Document> Document::load(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  std::string text;
  for (char chunk[4096]; stream && text.size() <= kMaxFileBytes;) {
    text.append(chunk, stream.read(chunk, sizeof chunk).gcount());
  }
  if (!stream && !stream.eof()) {
    return fail("{}: cannot read it: {}", file.string(), std::strerror(errno));
  }
  return parse(std::move(text), file);
}

Result<Document> Document::parse(std::string text, const std::filesystem::path& file) {
  if (text.size() > kMaxFileBytes) {
    return fail("{}: over the limit of {} MiB; is this the right file?", file.string(),
                kMaxFileBytes >> 20);
  }
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return fail("{}:1: the file is UTF-16; save it as UTF-8", file.string());
  }
  if (const std::optional<std::size_t> line = line_of_deep_key(text)) {
    return fail("{}:{}: a key has over {} dotted parts; is this the right file?", file.string(),
                *line, kMaxKeyParts);
  }
  auto state = std::make_shared<State>(State{file, std::move(text)});
  try {
    state->root = toml::parse(state->text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: not valid TOML at column {}: {}", file.string(), error.source().begin.line,
                error.source().begin.column, error.description());
  }
  state->sections.push_back({*state, &state->root});
  return Document(std::move(state));
}

Table Document::root() { return Table(state_->sections.front()); }

const std::string& Document::text() const { return state_->text; }

Result<> Document::finish() const {
  if (state_->wrong) return tl::unexpected(*state_->wrong);
  for (const Section& section : state_->sections) {
    if (section.table == nullptr) continue;
    for (const auto& [key, value] : *section.table) {
      if (section.known.contains(key.str())) continue;
      const std::string mend = suggest(key.str(), {section.known.begin(), section.known.end()});
      return tl::unexpected(section.error(key.str(), "unknown key; " + mend));
    }
  }
  if (state_->missing) return tl::unexpected(*state_->missing);
  return {};
}

bool Table::has(std::string_view key) { return section_->find(key) != nullptr; }

void Table::require(std::string_view key, std::string_view example) {
  std::optional<Error>& missing = section_->document.missing;
  if (has(key) || missing) return;
  missing = section_->error(key, fmt::format("missing; add a line like {} = {}", key, example));
}

void Table::refuse(std::string_view key, std::string_view problem) {
  std::optional<Error>& wrong = section_->document.wrong;
  if (!wrong) wrong = section_->error(key, problem);
}

bool Table::boolean(std::string_view key, bool fallback) {
  const toml::node* node = section_->find(key);
  if (node == nullptr) return fallback;
  if (!node->is_boolean()) refuse(key, "must be true or false, without quotes");
  return node->value_exact<bool>().value_or(fallback);
}

double Table::number(std::string_view key, double fallback, Range range) {
  const toml::node* node = section_->find(key);
  if (node == nullptr) return fallback;
  const std::optional<double> value = number_in(*node, range);
  if (!value) {
    refuse(key, fmt::format("must be a number from {} to {}{}", range.low, range.high,
                            node->is_string() ? ", without quotes" : ""));
  }
  return value.value_or(fallback);
}

std::int64_t Table::integer(std::string_view key, std::int64_t fallback, Range range) {
  const toml::node* node = section_->find(key);
  if (node == nullptr) return fallback;
  const std::optional<double> value = number_in(*node, range);
  // A double cannot hold every 64-bit seed.
  if (value && node->is_integer()) return node->as_integer()->get();
  if (value && *value == std::floor(*value) && std::abs(*value) < 0x1p63) {
    return static_cast<std::int64_t>(*value);
  }
  refuse(key, fmt::format("must be a whole number from {:.0f} to {:.0f}{}", range.low, range.high,
                          node->is_string() ? ", without quotes" : ""));
  return fallback;
}

Duration Table::duration(std::string_view key, Duration fallback, Range range) {
  assert(key.ends_with("_ms") || key.ends_with("_s"));
  const double unit_s = key.ends_with("_ms") ? 1e-3 : 1;
  return from_seconds(number(key, to_seconds(fallback) / unit_s, range) * unit_s);
}

std::string Table::text(std::string_view key, std::string_view fallback) {
  const toml::node* node = section_->find(key);
  if (node == nullptr) return std::string(fallback);
  if (!node->is_string()) refuse(key, "must be text in quotes");
  return std::string(node->value_or(fallback));
}

std::filesystem::path Table::path(std::string_view key) {
  const std::string written = text(key);
  if (written.empty()) return {};
  // The program may change its directory before it uses the path.
  std::error_code error;
  std::filesystem::path whole = absolute(section_->document.file.parent_path() / written, error);
  if (error) refuse(key, "the current directory cannot be found: " + error.message());
  return whole;
}

std::filesystem::path Table::folder(std::string_view key, std::string_view example) {
  require(key, example);
  std::filesystem::path named = path(key);
  if (has(key) && named.empty()) refuse(key, "is empty; name a folder");
  return named;
}

std::vector<double> Table::numbers(std::string_view key, Range range) {
  std::vector<double> values;
  for (const toml::node* node : elements(section_->find(key))) {
    const std::optional<double> value = number_in(*node, range);
    if (!value) {
      refuse(key, fmt::format("must be a list of numbers from {} to {}", range.low, range.high));
      return {};
    }
    values.push_back(*value);
  }
  return values;
}

std::vector<std::string> Table::texts(std::string_view key) {
  std::vector<std::string> values;
  for (const toml::node* node : elements(section_->find(key))) {
    if (!node->is_string()) {
      refuse(key, R"(must be a list of texts in quotes, like ["a", "b"])");
      return {};
    }
    values.push_back(node->as_string()->get());
  }
  return values;
}

std::size_t Table::choice_index(std::string_view key, const std::vector<std::string_view>& names) {
  if (!has(key)) return names.size();
  const std::string given = text(key);
  const auto found = std::ranges::find(names, given);
  if (found == names.end()) {
    refuse(key, fmt::format("\"{:.100}\" is not known; {}", given, suggest(given, names)));
  }
  return found - names.begin();
}

Table Table::table(std::string_view key) {
  const toml::node* node = section_->find(key);
  if (node != nullptr && !node->is_table()) {
    refuse(key, fmt::format("must be one table, headed [{}{}]", section_->prefix, key));
  }
  const toml::table* child = node != nullptr ? node->as_table() : nullptr;
  for (Section& opened : section_->document.sections) {
    if (child != nullptr && opened.table == child) return Table(opened);
  }
  return Table(section_->open(key, child));
}

std::vector<Table> Table::tables(std::string_view key) {
  std::vector<Table> found;
  for (const toml::node* node : elements(section_->find(key))) {
    if (!node->is_table()) {
      refuse(key, fmt::format("must be tables, each headed [[{}{}]]", section_->prefix, key));
      return {};
    }
    found.emplace_back(section_->open(key, node->as_table()));
  }
  return found;
}

}  // namespace leash::config
