#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "base/try.h"
#include "io/key_files.h"
#include "io/replace_file.h"

namespace leash::io {
namespace {

struct Revocations {
  std::map<std::string, std::uint32_t> generations;
  std::set<std::string> secret_ids;

  bool operator==(const Revocations&) const = default;
};

Revocations revocations_in(const Keyring& keyring) {
  Revocations found;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked > 0) found.generations[name] = node.revoked;
  }
  for (const Secret& secret : keyring.secrets) {
    found.secret_ids.insert(fmt::format("{:08x}", secret_id(secret)));
  }
  return found;
}

bool same_cluster(const Revocations& a, const Revocations& b) {
  return std::ranges::find_first_of(a.secret_ids, b.secret_ids) != a.secret_ids.end();
}

// The name of a node that `earlier` revokes further than `present` does, or "".
std::string undone(const Revocations& earlier, const Revocations& present) {
  if (!same_cluster(earlier, present)) return "";
  for (const auto& [name, generation] : earlier.generations) {
    const auto kept = present.generations.find(name);
    if (kept == present.generations.end() || kept->second < generation) return name;
  }
  return "";
}

std::filesystem::path notes_of(const std::filesystem::path& keyring) {
  const char* state = std::getenv("STATE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  return (state != nullptr ? state / keyring.filename() : keyring).string() + ".revoked";
}

Result<Revocations> read_notes(const std::filesystem::path& file) {
  std::error_code unreadable;
  if (!std::filesystem::exists(file, unreadable) && !unreadable) return {};
  config::Document document = TRY(config::Document::load(file));
  config::Table root = document.root();
  if (!root.has("secret_ids")) root.refuse("secret_ids", "missing; delete this damaged file");
  Revocations noted;
  for (config::Table node : root.tables("nodes")) {
    noted.generations[node.text("name")] = node.integer("revoked", 0, {1, kMaxGeneration});
  }
  for (const std::string& id : root.texts("secret_ids")) noted.secret_ids.insert(id);
  return document.finish().map([&] { return std::move(noted); });
}

Result<> write_notes(const std::filesystem::path& file, const Revocations& revocations) {
  std::string text = "# Leash refuses a keyring that lacks one of these revocations.\nnodes = [\n";
  for (const auto& [name, generation] : revocations.generations) {
    text += fmt::format("  {{name = {:?}, revoked = {}}},\n", name, generation);
  }
  text += fmt::format("]\nsecret_ids = [{:?}]\n", fmt::join(revocations.secret_ids, ", "));
  return replace_file(file, text, Readers::kEveryone);
}

}  // namespace

Result<> check_revocations(const std::filesystem::path& file, const Keyring& keyring,
                           const Keyring& in_use, const Warn& warn) {
  const std::filesystem::path notes = notes_of(file);
  const Revocations noted = TRY(read_notes(notes));
  Revocations present = revocations_in(keyring);
  for (const Revocations& earlier : {noted, revocations_in(in_use)}) {
    const std::string name = undone(earlier, present);
    if (name.empty()) continue;
    return fail(
        "{} no longer revokes {}, so it was cut short or is an older copy; copy the whole keyring "
        "again. To undo a revocation on purpose, delete {} and restart",
        file.string(), name, notes.string());
  }
  // A copy from before a secret was retired is still this cluster's.
  if (same_cluster(noted, present)) {
    present.secret_ids.insert(noted.secret_ids.begin(), noted.secret_ids.end());
  }
  if (present.generations.empty() || present == noted) return {};
  if (const Result<> written = write_notes(notes, present); !written && warn) {
    warn(
        fmt::format("{}; so after a restart, an older copy of the keyring would go unnoticed. Set "
                    "STATE_DIRECTORY to a folder that this node may write",
                    written.error().message));
  }
  return {};
}

}  // namespace leash::io
