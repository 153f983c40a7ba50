// The life of a keyring's secrets.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/try.h"
#include "cli/keys/commands.h"
#include "cli/keys/estate.h"
#include "keys/estate.h"
#include "keys/key_files.h"
#include "ops/keys_reports.h"

namespace leash::cli::keys {
namespace {

Result<> check_lists_every_node(const Arguments& arguments, const io::Keyring& keyring) {
  const io::IssuedNames issued = TRY(issued_names(arguments.keyring, keyring));
  for (const auto& [name, generation] : issued.generations) {
    if (keyring.nodes.contains(name) || io::is_retired_secret(name)) continue;
    if (name.starts_with(io::kRegionSitePrefix)) continue;
    return fail(
        "{} was issued a key that this older copy of the keyring lacks, and would be locked out; "
        "issue it one, or add --force",
        name);
  }
  return {};
}

// Nothing on the master's disk can show that it is no backup. Gives a line on what the relays know.
Result<std::string> ask_relays(const Arguments& arguments, const io::Keyring& keyring) {
  if (arguments.relays.empty()) {
    return fail(
        "only the relays know which nodes still use an old secret; add --relay HOST:PORT, as for "
        "`leash status`. To retire without asking, add --force");
  }
  const auto reports =
      TRY(ops::ask_for_heard_keys(arguments.relays).map_error([](const Error& why) {
        return Error{why.message + ". To retire without asking, add --force"};
      }));
  TRY(io::check_none_heard_behind(keyring, reports));
  std::uint64_t listened_s = UINT64_MAX;
  for (const auto& [relay, report] : reports)
    listened_s = std::min(listened_s, report.listened_s());
  return fmt::format(
      "The relays have heard each node under the newest secret. They remember at least {} s: a "
      "node that this keyring lacks, and that has been off for longer, will need a new key.\n",
      listened_s);
}

// Those whose keys work under the newest: itself, and in an estate the few before it, by spares.
Result<std::set<std::uint32_t>> secrets_that_lead_on(const Arguments& arguments,
                                                     const io::Keyring& keyring) {
  if (!keyring.is_estate()) return std::set{io::secret_id(keyring.secrets.back())};
  const io::Secret root = TRY(io::read_root(root_of(arguments.keyring)));
  const std::size_t count = io::secret_ids_ever(keyring).size();
  std::set<std::uint32_t> ids;
  for (std::size_t number = count - std::min(count, io::kSpares + 1); number < count; ++number)
    ids.insert(io::secret_id(io::nth_secret(root, number)));
  return ids;
}

}  // namespace

Result<> init(const Arguments& arguments) {
  if (fs::exists(arguments.keyring)) {
    return fail(
        "{} exists, and a new keyring would lock out every node; to change its secret, use "
        "`leash keys rotate`",
        arguments.keyring.string());
  }
  TRY(forget_names(arguments.keyring));
  return save(
      arguments.keyring, io::new_keyring(),
      fmt::format("Wrote {}. Give it to relays and the archive only.", arguments.keyring.string()));
}

Result<> rotate(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.secrets.size() == io::kMaxSecrets) {
    return fail("the keyring has {} secrets; first run `leash keys retire`", io::kMaxSecrets);
  }
  if (keyring.is_estate()) {
    keyring.secrets.push_back(TRY(secrets_to_come(arguments.keyring, keyring)).front());
    return save(
        arguments.keyring, keyring,
        fmt::format("Added secret {:08x}. Copy the keyring to every hub and to the archive, "
                    "and restart them one at a time.\nThen run `leash keys retire`.",
                    io::secret_id(keyring.secrets.back())));
  }
  keyring.secrets.push_back(io::random_secret());
  return save(arguments.keyring, keyring,
              fmt::format("Added secret {:08x}. {}\nThen issue each node a new key, and run `leash "
                          "keys retire`.",
                          io::secret_id(keyring.secrets.back()), kPassItOn));
}

Result<> retire(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.secrets.size() == 1)
    return fail("there is no old secret; `leash keys rotate` adds a new one");
  const std::uint32_t newest = io::secret_id(keyring.secrets.back());
  const std::set<std::uint32_t> usable = TRY(secrets_that_lead_on(arguments, keyring));
  std::vector<std::string_view> behind;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked < node.issued && !usable.contains(node.secret_id)) behind.push_back(name);
  }
  if (!arguments.force && !behind.empty()) {
    return fail(
        "{} {} no key from the newest secret, and would be locked out; issue each one, "
        "revoke it, or add --force",
        fmt::join(behind, ", "), behind.size() == 1 ? "has" : "have");
  }
  std::string heard;
  if (!arguments.force && !keyring.is_estate()) {
    TRY(check_lists_every_node(arguments, keyring));
    heard = TRY(ask_relays(arguments, keyring));
  }
  io::retire_secrets(keyring);
  TRY(save(arguments.keyring, keyring,
           fmt::format("{}Only secret {:08x} is left. {}", heard, newest, kPassItOn)));
  if (keyring.is_estate()) return tell_hubs(keyring);
  // Nodes that the keyring lacked are locked out now.
  TRY(forget_names(arguments.keyring));
  note_names(arguments.keyring, keyring);
  note_sites(arguments.keyring, keyring);
  return {};
}

}  // namespace leash::cli::keys
