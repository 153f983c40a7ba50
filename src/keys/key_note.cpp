#include "keys/key_note.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"
#include "config/document.h"
#include "io/replace_file.h"
#include "keys/keyring_notes.h"

namespace leash::io {
namespace {

// The generation that is noted for that name.
Result<std::uint32_t> noted(const std::filesystem::path& file, const std::string& name) {
  if (std::error_code error; !std::filesystem::exists(file, error)) return 1;
  config::Document document = TRY(config::Document::load(file));
  config::Table root = document.root();
  const auto generation =
      static_cast<std::uint32_t>(root.integer("generation", 1, {1, kMaxGeneration}));
  const bool its_own = root.text("name") == name;
  return document.finish().map([&] { return its_own ? generation : 1; });
}

}  // namespace

Result<> check_not_superseded(const std::filesystem::path& key_file, const wire::Identity& key,
                              std::uint32_t proven_generation) {
  const std::filesystem::path file = notes_on(key_file, ".taken");
  const std::uint32_t newest = std::max(proven_generation, TRY(noted(file, key.name)));
  if (key.generation >= newest) return {};
  return fail(
      "{} is an older copy: its generation is {}, and a relay has taken {}. Install the newest "
      "key. If this one is from a new keyring, delete {} and restart",
      key_file.string(), key.generation, newest, file.string());
}

KeyNoter::KeyNoter(const std::filesystem::path& key_file, Warn warn)
    : file_(notes_on(key_file, ".taken")), warn_(std::move(warn)) {}

void KeyNoter::operator()(const wire::Identity& key) {
  if (key.generation == 1) return;
  writing_ = std::async(std::launch::async, [key, file = file_, warn = warn_, last = writing_] {
    if (last.valid()) last.wait();
    if (noted(file, key.name) == key.generation) return;
    const std::string text =
        fmt::format("name = {:?}\ngeneration = {}\n", key.name, key.generation);
    if (const Result<> saved = replace_file(file, text, Readers::kEveryone); !saved) {
      warn(saved.error().message +
           ". After a restart this node could take an older key; set STATE_DIRECTORY to a folder "
           "that it may write");
    }
  });
}

}  // namespace leash::io
