#include "config/document.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>

#include "config/section.h"
#include "config/suggest.h"

namespace leash::config {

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
