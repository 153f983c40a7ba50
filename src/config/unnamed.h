// The `cannot_name` key of a server's [model], and of a scenario's [[servers]].
#pragma once

#include <algorithm>

#include "base/unnamed.h"
#include "config/document.h"

namespace leash::config {

inline Unnamed read_cannot_name(Table& table) {
  Unnamed unnamed;
  for (const std::string& word : table.texts("cannot_name")) {
    const auto* known = std::ranges::find(Unnamed::kWords, word);
    if (known == Unnamed::kWords.end()) {
      table.refuse("cannot_name", R"(write any of "request", "version" and "load")");
    } else {
      unnamed.bits |= 1U << (known - Unnamed::kWords.begin());
    }
  }
  return unnamed;
}

}  // namespace leash::config
