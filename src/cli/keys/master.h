// The operator's master copy of a keyring, and the notes beside it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "keys/issued_names.h"
#include "keys/region.h"

namespace leash::cli::keys {

namespace fs = std::filesystem;

// One keyring, or those of a region's folder.
using Keyrings = io::Region;

constexpr std::string_view kPassItOn =
    "Copy the keyring to every relay and to the archive, and reload them.";

// Limited, so that a wrong clock cannot use up a node's generations.
std::uint32_t date_s();

Result<io::Keyring> read_and_note(const fs::path& master);
Result<io::IssuedNames> issued_names(const fs::path& master, const io::Keyring& keyring);
// The list starts afresh, with the next note_names().
Result<> forget_names(const fs::path& master);
// A failure only warns, so that nothing stands in the way of a revocation.
void note_names(const fs::path& master, const io::Keyring& keyring);
void note_sites(const fs::path& master, const io::Keyring& keyring);

Result<> store(const fs::path& master, const io::Keyring& keyring);
// It has got a joining hold, or revocations that it missed.
bool is_joining(const io::Keyring& before, const io::Keyring& after);
// The order to store them in. Once the rest list a site, only its own keyring says that it joins.
std::vector<std::size_t> joiners_first(const Keyrings& before, const Keyrings& after);
// Two commands at once would lose one's change, which may be a revocation. The keyring is replaced
// on each write, so the lock is on its folder. It lasts until the process exits.
Result<> lock(const fs::path& keyring);
Result<> save(const fs::path& master, const io::Keyring& keyring, std::string_view done);

bool is_shared(const io::Keyring::Node& node);
// Its entry in the keyring that knows its newest key. Null if it has none. If sites share a node of
// that name, then a site's own is another node.
const io::Keyring::Node* newest_entry(const Keyrings& keyrings, const std::string& name);
// The newest generation of that shared node which is not for this site. 0 if none is known.
std::uint32_t left_out_of(const io::Keyring& keyring, const std::string& name);
// Of a shared node. That key may be only for sites whose keyrings are not among these.
std::uint32_t newest_generation(const Keyrings& keyrings, const std::string& name);
// A restored keyring may lack a node's newest key. Its note has the generation, and for a shared
// node the other keyrings have the rest. The note may also have a newer list of the region's sites.
Keyrings with_newest_keys(const Keyrings& stored);

}  // namespace leash::cli::keys
