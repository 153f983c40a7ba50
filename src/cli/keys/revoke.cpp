#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/try.h"
#include "cli/keys/commands.h"
#include "cli/keys/estate.h"
#include "keys/estate.h"

namespace leash::cli::keys {
namespace {

// `newest` may be a key for other sites alone. False if that revoked nothing.
bool revoke_older_keys(io::Keyring::Node& node, std::uint32_t newest) {
  const std::uint32_t last = newest - 1;
  return std::exchange(node.revoked, std::max(node.revoked, last)) < last;
}

// A keyring that was restored with no note may lack a shared node, or its newest key, and its
// relays still take that key. So a revocation covers every site.
void bring_up_to(io::Keyring& keyring, const std::string& name, const io::Keyring::Node& known) {
  const io::Keyring::Node unlisted{
      known.role, known.weight, io::secret_id(keyring.secrets.back()), 1, 0, known.sharing};
  const auto [own, is_new] = keyring.nodes.try_emplace(name, unlisted);
  if (!is_shared(own->second)) return;
  if (known.sharing == io::Sharing::kAllSites) {
    own->second.issued = known.issued;
    own->second.sharing = known.sharing;
  } else if (is_new) {
    keyring.left_out[io::left_out_entry(name)] = known.issued;
  }
}

Result<std::string> revoke_one(const Arguments& arguments, Keyrings& keyrings,
                               const std::string& name) {
  const io::Keyring::Node* known = newest_entry(keyrings, name);
  if (known == nullptr) {
    return fail(
        "{} has issued no key to {}; `leash keys list` shows the names. If the keyring is a "
        "backup from before that node, issue it a key, and then revoke all of its keys",
        arguments.keyring.string(), name);
  }
  const std::uint32_t newest =
      is_shared(*known) ? newest_generation(keyrings, name) : known->issued;
  bool any = false;
  std::vector<std::string> owners;
  std::vector<std::string> sites;
  std::string rest;
  for (auto& [file, keyring] : keyrings) {
    if (is_shared(*known) && (newest > 1 || !arguments.keep_newest))
      bring_up_to(keyring, name, *known);
    const auto found = keyring.nodes.find(name);
    if (found == keyring.nodes.end()) continue;
    if (is_shared(*known) && !is_shared(found->second)) {
      if (found->second.revoked >= found->second.issued) continue;
      rest +=
          fmt::format("{} also has a {} of its own, which still works. To revoke it, name {}.\n",
                      keyring.site.name, name, file.string());
      continue;
    }
    sites.push_back(keyring.site.name);
    if (!is_shared(found->second)) owners.push_back(file.string());
    if (arguments.keep_newest) {
      any |= revoke_older_keys(found->second, newest);
    } else {
      io::revoke_all_keys(found->second, date_s());
    }
  }
  if (owners.size() > 1) {
    return fail("several sites have a {} of their own; name one keyring: {}", name,
                fmt::join(owners, " or "));
  }
  const std::string where = is_shared(*known) ? fmt::format(" at {}", fmt::join(sites, ", ")) : "";
  if (is_shared(*known) && !fs::is_directory(arguments.keyring)) {
    rest = fmt::format(
        "Other sites may still take {}. To revoke it at all of them, name the folder of their "
        "keyrings.\n",
        name);
  }
  if (!arguments.keep_newest)
    return fmt::format("Revoked every key of {}{}.\n{}", name, where, rest);
  if (any) {
    return fmt::format("Revoked {} up to generation {}{}.\n{}", name, newest - 1, where, rest);
  }
  return fmt::format(
      "Revoked nothing: the keyring knows of no older key of {} that works. If it is a "
      "backup, issue another key, and revoke again.\n{}",
      name, rest);
}

// SITE/ stands for all of a customer's keys, also those that a restored keyring lacks.
Result<> revoke_in_estate(const Arguments& arguments, Keyrings& keyrings) {
  io::Keyring& estate = keyrings.front().keyring;
  std::string done;
  for (const std::string& name : arguments.names) {
    const bool is_site = name == io::site_entry(io::site_in(name));
    const std::vector<std::string> nodes = nodes_of(estate, is_site ? io::site_in(name) : name);
    if (!is_site && !nodes.empty() && !estate.nodes.contains(name))
      return fail("{0} is a site; to revoke all of its keys, write {0}/", name);
    if (!is_site || nodes.empty()) {
      done += TRY(revoke_one(arguments, keyrings, name));
      continue;
    }
    for (const std::string& node : nodes) done += TRY(revoke_one(arguments, keyrings, node));
    if (arguments.keep_newest) continue;
    const io::Keyring::Node whole{.secret_id = io::secret_id(estate.secrets.back()), .issued = 1};
    io::revoke_all_keys(estate.nodes.try_emplace(name, whole).first->second, date_s());
  }
  done.pop_back();
  TRY(save(arguments.keyring, estate, done));
  return tell_hubs(estate);
}

}  // namespace

Result<> revoke(const Arguments& arguments, Keyrings keyrings) {
  if (keyrings.front().keyring.is_estate()) return revoke_in_estate(arguments, keyrings);
  std::string done;
  for (const std::string& name : arguments.names)
    done += TRY(revoke_one(arguments, keyrings, name));
  if (!fs::is_directory(arguments.keyring)) {
    return save(arguments.keyring, keyrings.front().keyring, done.append(kPassItOn));
  }
  for (const io::KeyringFile& site : keyrings) {
    const auto is_listed = [&](const std::string& name) {
      return site.keyring.nodes.contains(name);
    };
    if (std::ranges::none_of(arguments.names, is_listed)) continue;
    TRY(save(site.file, site.keyring, fmt::format("Wrote {}.", site.file.string())));
  }
  fmt::print("{}Copy each of those to its site's relays and to the archive, and reload them.\n",
             done);
  return {};
}

}  // namespace leash::cli::keys
