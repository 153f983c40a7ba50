// Users' text inside a sentence.
#pragma once

#include <string>
#include <string_view>

namespace leash {

// In double quotes, with escapes. Code that runs on a robot uses this and not fmt's `?`, which
// Ubuntu 22.04's fmt lacks.
std::string in_quotes(std::string_view text);

// Each of them so, with commas between.
std::string each_in_quotes(const auto& texts) {
  std::string all;
  for (const auto& text : texts) all += (all.empty() ? "" : ", ") + in_quotes(text);
  return all;
}

}  // namespace leash
