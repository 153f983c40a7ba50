#include "vda5050/template.h"

#include <fmt/args.h>
#include <fmt/format.h>

#include <algorithm>

#include "wire/network.h"

namespace leash::vda5050 {
namespace {

// `text` is UTF-8. Unicode's separators of lines and paragraphs count too.
bool has_control(const std::string& text) {
  const auto is_c1 = [](unsigned char a, unsigned char b) { return a == 0xc2 && b < 0xa0; };
  return std::ranges::any_of(text, [](unsigned char c) { return c < ' ' || c == 0x7f; }) ||
         std::ranges::adjacent_find(text, is_c1) != text.end() ||
         text.find("\u2028") != text.npos || text.find("\u2029") != text.npos;
}

}  // namespace

std::map<std::string, bool> Template::names() const {
  std::map<std::string, bool> fields;
  for (std::size_t at = text.find('{'); at != std::string::npos; at = text.find('{', at + 2)) {
    if (text[at + 1] == '{') continue;
    const std::string field = text.substr(at + 1, text.find('}', at) - at - 1);
    const std::size_t colon = field.find(':');
    fields[field.substr(0, colon)] |= colon != std::string::npos && !field.ends_with('s');
  }
  return fields;
}

Result<> Template::check() const {
  Values sample;
  for (const auto& [name, is_number] : names()) {
    sample[name] = is_number ? Values::mapped_type(0.0) : "text";
  }
  return fill(sample).map([](auto&&) {});
}

Result<std::string> Template::fill(const Values& values) const {
  fmt::dynamic_format_arg_store<fmt::format_context> arguments;
  for (const auto& field : names()) {
    const std::string& name = field.first;
    const auto value = values.find(name);
    if (value == values.end() || name.empty()) {
      return fail("the instruction needs {{{}}}, which is not given", name);
    }
    if (const auto* words = std::get_if<std::string>(&value->second);
        words && has_control(*words)) {
      return fail("the text for {{{}}} has a control character", name);
    }
    std::visit([&](const auto& one) { arguments.push_back(fmt::arg(name.c_str(), one)); },
               value->second);
  }
  try {
    std::string filled = fmt::vformat(text, arguments);
    if (!filled.empty() && filled.size() <= wire::kMaxInstructionBytes) return filled;
    return fail("the instruction must be 1 to {} bytes", wire::kMaxInstructionBytes);
  } catch (const fmt::format_error& error) {
    return fail("the instruction cannot be filled in: {}", error.what());
  }
}

}  // namespace leash::vda5050
