#include "config/document.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "config/section.h"
#include "config/suggest.h"

namespace leash::config {
namespace {

// Where the string that opens at `at` ends.
std::size_t end_of_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string triple(3, quote);
  const std::string_view close(triple.data(), text.substr(at).starts_with(triple) ? 3 : 1);
  for (at += close.size(); at < text.size() && !text.substr(at).starts_with(close); ++at) {
    if (quote == '"' && text[at] == '\\') ++at;
  }
  return close.size() == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

// toml++ recurses once for each part of a dotted key, and bounds only the nesting of values.
std::optional<std::size_t> line_of_deep_key(std::string_view text) {
  std::size_t parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '"' || letter == '\'') {
      at = end_of_string(text, at);
    } else if (letter == '#') {
      at = text.find('\n', at);
    } else if (letter == '.' && ++parts > kMaxKeyParts) {
      return std::ranges::count(text.substr(0, at), '\n') + 1;
    } else {
      if (letter == ',' || letter == '=' || letter == '\n') parts = 1;
      ++at;
    }
  }
  return std::nullopt;
}

}  // namespace

const toml::node* Section::find(std::string_view key) {
  known.emplace(key);
  return table != nullptr ? table->get(key) : nullptr;
}

Error Section::error(std::string_view key, std::string_view problem) const {
  const toml::node* node = table != nullptr && table->contains(key) ? table->get(key) : table;
  const toml::source_index line = node != nullptr ? node->source().begin.line : 1;
  return {fmt::format("{}:{}: {}{:.100}: {}", document.file.string(), line, prefix, key, problem)};
}

Section& Section::open(std::string_view key, const toml::table* child) {
  return document.sections.emplace_back(
      Section{document, child, fmt::format("{}{}.", prefix, key)});
}

Result<Document> Document::load(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  std::string text;
  for (char chunk[4096]; stream && text.size() <= kMaxFileBytes;) {
    text.append(chunk, stream.read(chunk, sizeof chunk).gcount());
  }
  if (!stream && !stream.eof()) {
    return fail("{}: cannot read it: {}", file.string(), std::strerror(errno));
  }
  return parse(std::move(text), file);
}

Result<Document> Document::parse(std::string text, const std::filesystem::path& file) {
  if (text.size() > kMaxFileBytes) {
    return fail("{}: over the limit of {} MiB; is this the right file?", file.string(),
                kMaxFileBytes >> 20);
  }
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return fail("{}:1: the file is UTF-16; save it as UTF-8", file.string());
  }
  if (const std::optional<std::size_t> line = line_of_deep_key(text)) {
    return fail("{}:{}: a key has over {} dotted parts; is this the right file?", file.string(),
                *line, kMaxKeyParts);
  }
  auto state = std::make_unique<State>(State{file, std::move(text)});
  try {
    state->root = toml::parse(state->text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: not valid TOML at column {}: {}", file.string(), error.source().begin.line,
                error.source().begin.column, error.description());
  }
  state->sections.push_back({*state, &state->root});
  return Document(std::move(state));
}

Document::Document(std::unique_ptr<State> state) : state_(std::move(state)) {}
Document::Document(Document&&) noexcept = default;
Document& Document::operator=(Document&&) noexcept = default;
Document::~Document() = default;

Table Document::root() { return Table(state_->sections.front()); }

const std::string& Document::text() const { return state_->text; }

Result<> Document::finish() const {
  if (state_->wrong) return tl::unexpected(*state_->wrong);
  for (const Section& section : state_->sections) {
    if (section.table == nullptr) continue;
    for (const auto& [key, value] : *section.table) {
      if (section.known.contains(key.str())) continue;
      const std::string mend = suggest(key.str(), {section.known.begin(), section.known.end()});
      return tl::unexpected(section.error(key.str(), "unknown key; " + mend));
    }
  }
  if (state_->missing) return tl::unexpected(*state_->missing);
  return {};
}

}  // namespace leash::config
