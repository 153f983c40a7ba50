// What keeps an answer from resting on records, a sentence each.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace leash::log {

struct Findings {
  std::vector<std::string> damage;   // Bytes are damaged, or records are proved to be gone.
  std::vector<std::string> unknown;  // There is no record, and no proof that there was none.

  [[nodiscard]] bool empty() const { return damage.empty() && unknown.empty(); }
  // Without those that it had already.
  void add(const Findings& more) {
    for (const auto kind : {&Findings::damage, &Findings::unknown}) {
      const std::set<std::string> had((this->*kind).begin(), (this->*kind).end());
      for (const std::string& what : more.*kind) {
        if (!had.contains(what)) (this->*kind).push_back(what);
      }
    }
  }
};

}  // namespace leash::log
