#include "host/robot/motors/note.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <string_view>
#include <utility>

namespace leash::host {
namespace {

constexpr std::string_view kKey = R"("nth":)";
constexpr std::size_t kBootsKept = 32;

}  // namespace

void Note::begin_boot(std::uint32_t random) {
  if (boots.size() >= kBootsKept) boots.erase(boots.begin());
  boots.push_back(number << 32 | random);
}

std::optional<bool> Note::follows_from(const Note& other) const {
  const auto next = std::ranges::lower_bound(boots, other.number << 32);
  if (next == boots.begin() || other.boots.empty()) return {};
  return *std::prev(next) == other.boots.back();
}

std::string Note::to_file() const {
  const std::string numbers = boots.empty() ? fmt::to_string(number)
                                            : fmt::format("[{},{}]", number, fmt::join(boots, ","));
  if (text.ends_with('\n')) return fmt::format("{}{}{}", text, kKey, numbers);
  if (!text.starts_with(R"({")") || !text.ends_with('}')) return text;
  return fmt::format("{},{}{}}}", text.substr(0, text.size() - 1), kKey, numbers);
}

Note Note::from_file(std::string bytes) {
  const std::size_t key = bytes.rfind(kKey);
  if (key == std::string::npos) return {std::move(bytes)};
  Note note{bytes.substr(0, key)};
  if (note.text.ends_with(',')) note.text.back() = '}';
  const char* next = bytes.c_str() + key + kKey.size();
  const char* const end = bytes.c_str() + bytes.size();
  next = std::from_chars(next + (*next == '[' ? 1 : 0), end, note.number).ptr;
  while (*next == ',') next = std::from_chars(next + 1, end, note.boots.emplace_back()).ptr;
  return note.to_file() == bytes ? note : Note{std::move(bytes)};
}

}  // namespace leash::host
