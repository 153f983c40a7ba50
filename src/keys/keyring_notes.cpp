#include "keys/keyring_notes.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "base/quotes.h"
#include "base/try.h"
#include "config/document.h"

namespace leash::io {
namespace {

// Older releases refuse notes with a key that they do not know, but keep any text in `secret_ids`.
constexpr std::string_view kRetiredWord = "retired";
constexpr std::string_view kLiveWord = "live";

Trust trust_in(const Keyring& keyring) {
  const auto spelt = [](std::uint32_t id) { return fmt::format("{:08x}", id); };
  Trust trust;
  std::set<std::uint32_t> named;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked > 0) trust.revoked[name] = node.revoked;
    named.insert(node.secret_id);
  }
  for (const Secret& secret : keyring.secrets) {
    named.erase(secret_id(secret));
    trust.live.push_back(spelt(secret_id(secret)));
  }
  for (const std::uint32_t id : named) trust.retired.insert(spelt(id));
  trust.known = trust.retired;
  trust.known.insert(trust.live.begin(), trust.live.end());
  return trust;
}

bool overlap(const Trust& a, const Trust& b) {
  return std::ranges::find_first_of(a.known, b.known) != a.known.end();
}

// Secrets are added at the end, and retired from the start.
Result<> check_secrets(const Trust& earlier, const Trust& present) {
  for (const std::string& id : present.live) {
    if (earlier.retired.contains(id)) return fail("brings back the retired secret {}", id);
  }
  const auto kept = std::ranges::find_first_of(earlier.live, present.live);
  if (kept == earlier.live.end()) return {};
  if (*kept != present.live.front()) {
    return fail("brings back the retired secret {}", present.live.front());
  }
  const auto lacking =
      std::mismatch(kept, earlier.live.end(), present.live.begin(), present.live.end()).first;
  if (lacking != earlier.live.end()) return fail("lacks the newer secret {}", *lacking);
  return {};
}

Result<> check_follows(const Trust& earlier, const Trust& present) {
  if (!overlap(earlier, present)) return {};
  for (const auto& [name, generation] : earlier.revoked) {
    const auto kept = present.revoked.find(name);
    if (kept != present.revoked.end() && kept->second >= generation) continue;
    if (!is_retired_secret(name)) return fail("no longer revokes {}", name);
    TRY(check_secrets(earlier, present));
    return fail("lacks its entry {}", name);
  }
  return check_secrets(earlier, present);
}

using Notes = HighWaterMark<Trust>;

}  // namespace

Result<Trust> Trust::load(const std::filesystem::path& file) {
  config::Document document = TRY(config::Document::load(file));
  config::Table root = document.root();
  if (!root.has("secret_ids")) root.refuse("secret_ids", "missing; delete this damaged file");
  Trust noted;
  for (config::Table node : root.tables("nodes")) {
    noted.revoked[node.text("name")] = node.integer("revoked", 0, {1, kMaxGeneration});
  }
  for (const std::string& entry : root.texts("secret_ids")) {
    std::istringstream words(entry);
    std::string first;
    words >> first;
    const std::vector<std::string> ids(std::istream_iterator<std::string>(words), {});
    if (first == kLiveWord) {
      noted.live = ids;
    } else if (first == kRetiredWord) {
      noted.retired.insert(ids.begin(), ids.end());
    } else {
      noted.known.insert(first);
    }
  }
  return document.finish().map([&] { return std::move(noted); });
}

std::string Trust::text() const {
  std::string text = "# Leash refuses a keyring that is older than these notes.\nnodes = [\n";
  for (const auto& [name, generation] : revoked) {
    text += fmt::format("  {{name = {}, revoked = {}}},\n", in_quotes(name), generation);
  }
  return text + fmt::format("]\nsecret_ids = [{}, \"{} {}\", \"{} {}\"]\n", each_in_quotes(known),
                            kRetiredWord, fmt::join(retired, " "), kLiveWord, fmt::join(live, " "));
}

Trust Trust::raised_to(const Trust& given) const {
  return check_follows(*this, given) ? given : *this;
}

bool same_cluster(const Keyring& a, const Keyring& b) { return overlap(trust_in(a), trust_in(b)); }

Result<KeyringNotes> KeyringNotes::read(const std::filesystem::path& keyring_file,
                                        const std::filesystem::path& folder) {
  KeyringNotes notes;
  notes.keyring_file_ = keyring_file;
  notes.file_ = notes_on(keyring_file, ".revoked", folder);
  notes.clusters_[notes.file_] = TRY(Notes(notes.file_).read());
  std::error_code error;
  const std::string aside = notes.file_.filename().string() + "-";
  const std::filesystem::path home = std::filesystem::absolute(notes.file_, error).parent_path();
  for (const auto& entry : std::filesystem::directory_iterator(home, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(aside) && name.size() == aside.size() + 2 * sizeof(Claim::secret_id)) {
      notes.clusters_[entry.path()] = TRY(Trust::load(entry.path()));
    }
  }
  return notes;
}

Result<> KeyringNotes::check(const Keyring& keyring, const Keyring& in_use) const {
  const Trust present = trust_in(keyring);
  const auto check_against = [&](const Trust& earlier, const std::filesystem::path& notes) {
    return check_follows(earlier, present).map_error([&](const Error& how) {
      return Error{fmt::format(
          "{} {}, so it was cut short or is an older copy; copy the newest whole keyring here, "
          "such as a running relay's. To go back on purpose, delete {} and restart",
          keyring_file_.string(), how.message, notes.string())};
    });
  };
  for (const auto& [notes, noted] : clusters_) TRY(check_against(noted, notes));
  return check_against(trust_in(in_use), file_);
}

Result<> KeyringNotes::add(const Keyring& keyring) const {
  Trust present = trust_in(keyring);
  for (const auto& [notes, noted] : clusters_) {
    if (overlap(noted, present)) present.known.insert(noted.known.begin(), noted.known.end());
  }
  present.retired = present.known;
  for (const std::string& id : present.live) present.retired.erase(id);
  if (const Trust& last = clusters_.at(file_); !overlap(last, present) && !last.known.empty()) {
    TRY(Notes(fmt::format("{}-{:.8}", file_.string(), *last.known.begin())).raise(last));
  }
  TRY(Notes(file_).raise(present));
  for (const auto& [notes, noted] : clusters_) {
    std::error_code harmless;  // All that they say has just been written again.
    if (notes != file_ && overlap(noted, present)) std::filesystem::remove(notes, harmless);
  }
  return {};
}

}  // namespace leash::io
