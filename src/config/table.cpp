#include <algorithm>
#include <cassert>
#include <cmath>

#include "base/time.h"
#include "config/document.h"
#include "config/section.h"
#include "config/suggest.h"

namespace leash::config {
namespace {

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
  return section_->document.file.parent_path() / written;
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
