#include "host/robot/motors/note.h"

#include <fmt/format.h>

#include <charconv>
#include <string_view>
#include <utility>

namespace leash::host {
namespace {

constexpr std::string_view kKey = R"("nth":)";

}  // namespace

std::string Note::to_file() const {
  if (text.ends_with('\n')) return fmt::format("{}{}{}", text, kKey, number);
  if (!text.starts_with(R"({")") || !text.ends_with('}')) return text;
  return fmt::format("{},{}{}}}", text.substr(0, text.size() - 1), kKey, number);
}

Note Note::from_file(std::string bytes) {
  const std::size_t key = bytes.rfind(kKey);
  if (key == std::string::npos) return {std::move(bytes)};
  Note note{bytes.substr(0, key)};
  if (note.text.ends_with(',')) note.text.back() = '}';
  std::from_chars(bytes.data() + key + kKey.size(), bytes.data() + bytes.size(), note.number);
  return note.to_file() == bytes ? note : Note{std::move(bytes)};
}

}  // namespace leash::host
