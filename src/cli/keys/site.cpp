// What a keyring says of its site and its nodes.
#include <fmt/format.h>

#include <cstdio>

#include "base/try.h"
#include "cli/keys/commands.h"
#include "io/net/address.h"
#include "keys/key_files.h"

namespace leash::cli::keys {
namespace {

std::string describe(const wire::Site& site) {
  const bool capped = site.max_slots < wire::kMostSiteSlots;
  return fmt::format("Site {}, at {}. Shared slots: {} planned, {} reserved, {}.", site.name,
                     fmt::join(site.relays, ", "), site.planned_slots, site.reserved_slots,
                     capped ? fmt::format("{} at most", site.max_slots) : "no cap");
}

void list_one(const io::Keyring& keyring) {
  if (!keyring.site.name.empty()) fmt::print("{}\n", describe(keyring.site));
  constexpr std::string_view kRow = "{:<24} {:<7} {:>7} {:>11}  {}\n";
  fmt::print(kRow, "NAME", "ROLE", "WEIGHT", "GENERATION", "STATE");
  const std::uint32_t newest = io::secret_id(keyring.secrets.back());
  for (const auto& [name, node] : keyring.nodes) {
    if (io::is_retired_secret(name)) continue;
    std::string state = node.secret_id == newest ? "valid" : "valid, from an old secret";
    if (node.revoked < node.issued - 1) state += "; older keys are not revoked";
    if (keyring.is_estate()) {  // Its keys have spares.
      state = node.revoked >= node.issued ? "revoked" : state.replace(0, state.find(';'), "valid");
    } else if (!io::admit(keyring, {{name, node.role, node.weight, node.issued}, node.secret_id})) {
      state = node.revoked >= node.issued ? "revoked" : "from a retired secret";
    }
    if (is_shared(node)) state += "; shared between sites";
    fmt::print(kRow, name, io::to_string(node.role), node.weight, node.issued, state);
  }
  std::fflush(stdout);
  fmt::print(stderr, "The keyring's digest is {}.\n", io::digest(keyring));
}

Result<io::Keyring> parse_file(const fs::path& file) {
  return config::Document::load(file).and_then(io::parse_keyring);
}

// Then the region may have orders that this site lacks.
bool is_beside_an_operator(const fs::path& master) {
  for (const auto& entry : fs::directory_iterator(fs::absolute(master).parent_path())) {
    if (entry.path().extension() != ".toml") continue;
    const Result<io::Keyring> other = parse_file(entry.path());
    if (other && io::has_regions_operator(*other)) return true;
  }
  return false;
}

// Its folder is no region while that has other files, or keyrings that name no site yet.
Result<Keyrings> region_around(const fs::path& master) {
  return io::read_keyrings(fs::absolute(master).parent_path(), parse_file);
}

Result<> introduce_to_region(const fs::path& master, std::string_view marked) {
  const Result<Keyrings> before = region_around(master);
  if (!before) return {};
  Keyrings region = with_newest_keys(*before);
  fmt::print("{}", io::introduce_sites(region, date_s(), marked));
  for (const std::size_t i : joiners_first(*before, region)) {
    const auto& [file, keyring] = region[i];
    const io::Keyring& was = (*before)[i].keyring;
    if (keyring.region == was.region && !is_joining(was, keyring)) continue;
    TRY(store(file, keyring));
    if (file.filename() == master.filename()) continue;
    fmt::print("Install {} at its site too, since it lists the region's sites.\n",
               file.filename().string());
  }
  return {};
}

}  // namespace

Result<> set_site(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.is_estate()) return fail("an estate's sites are made by `leash keys customer`");
  wire::Site& site = keyring.site;
  const bool is_new = site.name.empty();
  if (is_new && (arguments.relays.empty() || !arguments.planned_slots)) {
    return fail(
        "a new site needs --relay HOST:PORT, and --planned-slots: the slots of shared "
        "servers that it needs at its peak");
  }
  if (is_new && is_beside_an_operator(arguments.keyring)) {
    io::mark_as_joining(keyring);
    fmt::print(
        "The site will hold its robots until it has the region's orders. `leash order list` shows "
        "that hold.\n");
  }
  if (is_new) site.name = arguments.keyring.stem();
  site.name = arguments.site_name.value_or(site.name);
  for (const std::string& address : arguments.relays) TRY(io::split_address(address));
  if (!arguments.relays.empty()) site.relays = arguments.relays;
  site.planned_slots = arguments.planned_slots.value_or(site.planned_slots);
  site.reserved_slots = arguments.reserved_slots.value_or(site.reserved_slots);
  site.max_slots = arguments.max_slots.value_or(site.max_slots);
  TRY(io::check_site(site));
  TRY(save(arguments.keyring, keyring,
           describe(site) +
               "\nShared servers and operators learn of this from their keys, so "
               "issue and install those anew.\nFor `leash status` to show it, install this "
               "keyring at its site."));
  return introduce_to_region(arguments.keyring, is_new ? site.name : "");
}

Result<> list(const Arguments& /*arguments*/, const Keyrings& keyrings) {
  for (const auto& [file, keyring] : keyrings) list_one(keyring);
  return {};
}

}  // namespace leash::cli::keys
