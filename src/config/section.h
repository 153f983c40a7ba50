// What Document and Table share. Private to this folder, since toml++ is slow to compile.
#pragma once

#include <toml++/toml.h>

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "config/document.h"

namespace leash::config {

struct Section {
  // Notes that `key` is a known one. Null if the table lacks it.
  const toml::node* find(std::string_view key);
  // At the key's line, or the table's if it lacks the key.
  [[nodiscard]] Error error(std::string_view key, std::string_view problem) const;
  // Null stands for an absent table.
  Section& open(std::string_view key, const toml::table* child);

  Document::State& document;
  const toml::table* table;
  std::string prefix;  // Such as "limits.".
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

}  // namespace leash::config
