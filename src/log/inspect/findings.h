// What keeps an answer from resting on records, a sentence each.
#pragma once

#include <string>
#include <vector>

namespace leash::log {

struct Findings {
  std::vector<std::string> damage;   // Bytes are damaged, or records are proved to be gone.
  std::vector<std::string> unknown;  // There is no record, and no proof that there was none.

  [[nodiscard]] bool empty() const { return damage.empty() && unknown.empty(); }
};

}  // namespace leash::log
