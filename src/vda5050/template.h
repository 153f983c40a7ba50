// Makes an instruction from a text with {names} in it, in fmt's syntax.
#pragma once

#include <map>
#include <string>
#include <variant>

#include "base/result.h"

namespace leash::vda5050 {

struct Template {
  using Values = std::map<std::string, std::variant<double, std::string>>;

  std::string text;

  // Each, and whether it has a number's format, as in {height:.1f}.
  [[nodiscard]] std::map<std::string, bool> names() const;
  // Whether some values could fill it.
  [[nodiscard]] Result<> check() const;
  // A value is put in as it is, and is never read as a template. One with a control character is
  // refused, since a new line could pass for a new instruction.
  [[nodiscard]] Result<std::string> fill(const Values& values) const;
};

}  // namespace leash::vda5050
