#include "cli/keys/master.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <numeric>

#include "base/try.h"
#include "host/signals_blocked.h"
#include "io/replace_file.h"
#include "keys/key_files.h"

namespace leash::cli::keys {

std::uint32_t date_s() {
  const std::time_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  return std::clamp<std::int64_t>(now, 0, io::kMaxGeneration - 1'000'000);
}

Result<io::Keyring> read_and_note(const fs::path& master) {
  return io::read_keyring(
      master, [](const std::string& sentence) { fmt::print(stderr, "{}\n", sentence); });
}

Result<io::IssuedNames> issued_names(const fs::path& master, const io::Keyring& keyring) {
  return io::IssuedNames::beside(master).read().map(
      [&](const io::IssuedNames& noted) { return noted.raised_to(io::IssuedNames::in(keyring)); });
}

Result<> forget_names(const fs::path& master) {
  const fs::path file = io::IssuedNames::beside(master).file();
  std::error_code error;
  fs::remove(file, error);
  if (error) return fail("{}: cannot delete it: {}", file.string(), error.message());
  return {};
}

void note_names(const fs::path& master, const io::Keyring& keyring) {
  const Result<> noted = io::IssuedNames::beside(master).raise(io::IssuedNames::in(keyring));
  if (!noted) fmt::print(stderr, "{}\n", noted.error().message);
}

void note_sites(const fs::path& master, const io::Keyring& keyring) {
  const Result<> noted = io::IssuedNames::beside(master).raise(io::IssuedNames::sites_in(keyring));
  if (!noted) fmt::print(stderr, "{}\n", noted.error().message);
}

Result<> store(const fs::path& master, const io::Keyring& keyring) {
  const host::SignalsBlocked blocked;  // Or Ctrl-C would leave a draft that holds the secrets.
  TRY(io::write_keyring(master, keyring));
  note_sites(master, keyring);
  return {};
}

bool is_joining(const io::Keyring& before, const io::Keyring& after) {
  return after.joined != before.joined || std::ranges::any_of(before.nodes, [&](const auto& entry) {
           return after.nodes.at(entry.first).revoked != entry.second.revoked;
         });
}

std::vector<std::size_t> joiners_first(const Keyrings& before, const Keyrings& after) {
  std::vector<std::size_t> order(after.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(
      order, [&](std::size_t i) { return is_joining(before[i].keyring, after[i].keyring); });
  return order;
}

Result<> lock(const fs::path& keyring) {
  const fs::path real = fs::weakly_canonical(fs::absolute(keyring));
  const fs::path folder = fs::is_directory(real) ? real : real.parent_path();
  const int fd = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0 || flock(fd, LOCK_EX) != 0) {
    return fail("{}: {}", folder.string(), std::strerror(errno));
  }
  if (folder != real) io::remove_drafts({keyring});
  return {};
}

Result<> save(const fs::path& master, const io::Keyring& keyring, std::string_view done) {
  TRY(store(master, keyring));
  TRY(read_and_note(master));
  note_names(master, keyring);
  fmt::print("{}\n", done);
  return {};
}

bool is_shared(const io::Keyring::Node& node) { return node.sharing != io::Sharing::kThisSite; }

const io::Keyring::Node* newest_entry(const Keyrings& keyrings, const std::string& name) {
  const auto rank = [](const auto& node) { return std::pair(is_shared(node), node.issued); };
  const io::Keyring::Node* newest = nullptr;
  for (const auto& [file, keyring] : keyrings) {
    const auto known = keyring.nodes.find(name);
    if (known == keyring.nodes.end()) continue;
    if (newest == nullptr || rank(known->second) > rank(*newest)) newest = &known->second;
  }
  return newest;
}

std::uint32_t left_out_of(const io::Keyring& keyring, const std::string& name) {
  const auto found = keyring.left_out.find(io::left_out_entry(name));
  return found == keyring.left_out.end() ? 0 : found->second;
}

std::uint32_t newest_generation(const Keyrings& keyrings, const std::string& name) {
  std::uint32_t newest = newest_entry(keyrings, name)->issued;
  for (const auto& [file, keyring] : keyrings)
    newest = std::max(newest, left_out_of(keyring, name));
  return newest;
}

Keyrings with_newest_keys(const Keyrings& stored) {
  Keyrings keyrings = stored;
  for (auto& [file, keyring] : keyrings) {
    const Result<io::IssuedNames> issued = issued_names(file, keyring);
    if (!issued) continue;
    issued->update_sites(keyring);
    for (const auto& [name, generation] : issued->generations) {
      const io::Keyring::Node* newest = newest_entry(stored, name);
      auto own = keyring.nodes.find(name);
      const bool lacks_it = own == keyring.nodes.end() || own->second.issued < generation;
      if (lacks_it && newest != nullptr && is_shared(*newest) && newest->issued == generation) {
        const io::Keyring::Node unlisted{.secret_id = io::secret_id(keyring.secrets.back())};
        own = keyring.nodes.try_emplace(name, unlisted).first;
        own->second.role = newest->role;
        own->second.weight = newest->weight;
        own->second.sharing = newest->sharing;
      }
      if (own != keyring.nodes.end()) own->second.issued = generation;
    }
  }
  return keyrings;
}

}  // namespace leash::cli::keys
