#include "keys/key_note.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quotes.h"
#include "base/try.h"
#include "config/document.h"
#include "keys/keys.h"

namespace leash::io {

struct TakenKey {
  std::string name;
  std::uint32_t generation = 1;

  static Result<TakenKey> load(const std::filesystem::path& file) {
    config::Document document = TRY(config::Document::load(file));
    config::Table root = document.root();
    TakenKey noted{root.text("name"),
                   static_cast<std::uint32_t>(root.integer("generation", 1, {1, kMaxGeneration}))};
    return document.finish().map([&] { return std::move(noted); });
  }
  [[nodiscard]] std::string text() const {
    return fmt::format("name = {}\ngeneration = {}\n", in_quotes(name), generation);
  }
  [[nodiscard]] TakenKey raised_to(const TakenKey& given) const {
    return given.generation > generation_of(given.name) ? given : *this;
  }
  [[nodiscard]] std::uint32_t generation_of(const std::string& node) const {
    return node == name ? generation : 1;
  }
  bool operator==(const TakenKey&) const = default;
};

struct TakenSpare {
  std::uint32_t secret_id = 0;

  static Result<TakenSpare> load(const std::filesystem::path& file) {
    config::Document document = TRY(config::Document::load(file));
    document.root().require("secret_id", "1");
    const TakenSpare noted{
        static_cast<std::uint32_t>(document.root().integer("secret_id", 0, {0, UINT32_MAX}))};
    return document.finish().map([&] { return noted; });
  }
  [[nodiscard]] std::string text() const { return fmt::format("secret_id = {:#x}\n", secret_id); }
  // A key only ever goes on to a later spare.
  static TakenSpare raised_to(const TakenSpare& given) { return given; }
  bool operator==(const TakenSpare&) const = default;
};

namespace {

constexpr std::string_view kSpareSuffix = ".spare";

HighWaterMark<TakenKey> note_on(const std::filesystem::path& key_file,
                                const std::filesystem::path& folder = state_folder()) {
  return HighWaterMark<TakenKey>(notes_on(key_file, ".taken", folder));
}

}  // namespace

Result<> check_not_superseded(const std::filesystem::path& key_file, const wire::Identity& key,
                              std::uint32_t proven_generation,
                              const std::filesystem::path& folder) {
  const HighWaterMark note = note_on(key_file, folder);
  const TakenKey noted = TRY(note.read());
  const std::uint32_t newest = std::max(proven_generation, noted.generation_of(key.name));
  if (key.generation >= newest) return {};
  return fail(
      "{} is an older copy: its generation is {}, and a relay has taken {}. Install the newest "
      "key. If a restored master has just issued this one, issue it once more. If it is from a new "
      "keyring, delete {} and restart",
      key_file.string(), key.generation, newest, note.file().string());
}

Result<> KeyNoter::check_writable(const std::filesystem::path& key_file,
                                  const wire::Identity& key) {
  const HighWaterMark note = note_on(key_file);
  const TakenKey noted = TRY(note.read());
  if (key.generation <= noted.generation_of(key.name)) return {};
  return check_notes_writable(note.file());
}

KeyNoter::KeyNoter(const std::filesystem::path& key_file, Warn warn)
    : writer_(std::make_shared<NoteWriter<TakenKey>>(note_on(key_file).file(), std::move(warn))) {}

void KeyNoter::operator()(const wire::Identity& key) {
  if (key.generation > 1) writer_->raise({key.name, key.generation});
}

Result<std::uint32_t> SpareNoter::read(const std::filesystem::path& key_file) {
  return TRY(HighWaterMark<TakenSpare>(notes_on(key_file, kSpareSuffix)).read()).secret_id;
}

Result<> SpareNoter::check_writable(const std::filesystem::path& key_file) {
  return check_notes_writable(notes_on(key_file, kSpareSuffix));
}

SpareNoter::SpareNoter(const std::filesystem::path& key_file, Warn warn)
    : writer_(std::make_shared<NoteWriter<TakenSpare>>(notes_on(key_file, kSpareSuffix),
                                                       std::move(warn))) {}

void SpareNoter::operator()(const NodeKey& key) const { writer_->raise({key.claim.secret_id}); }

}  // namespace leash::io
