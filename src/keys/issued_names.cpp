#include "keys/issued_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/quotes.h"
#include "base/try.h"
#include "config/document.h"

namespace leash::io {

IssuedNames IssuedNames::in(const Keyring& keyring) {
  IssuedNames issued;
  for (const auto& [name, node] : keyring.nodes) issued.generations[name] = node.issued;
  return issued;
}

HighWaterMark<IssuedNames> IssuedNames::beside(const std::filesystem::path& keyring_file) {
  std::error_code as_given;
  const std::filesystem::path real = std::filesystem::canonical(keyring_file, as_given);
  return HighWaterMark<IssuedNames>((as_given ? keyring_file : real).string() + ".issued");
}

IssuedNames IssuedNames::sites_in(const Keyring& keyring) {
  IssuedNames issued;
  for (const std::string& site : keyring.region)
    issued.generations[std::string(kRegionSitePrefix) + site] = keyring.region_generation;
  return issued;
}

void IssuedNames::update_sites(Keyring& keyring) const {
  std::map<std::uint32_t, std::vector<std::string>> lists;
  for (const auto& [name, list] : generations) {
    if (name.starts_with(kRegionSitePrefix))
      lists[list].push_back(name.substr(kRegionSitePrefix.size()));
  }
  if (!lists.empty() && lists.rbegin()->first >= keyring.region_generation)
    std::tie(keyring.region_generation, keyring.region) = *lists.rbegin();
}

Result<IssuedNames> IssuedNames::load(const std::filesystem::path& file) {
  config::Document document = TRY(config::Document::load(file));
  config::Table root = document.root();
  IssuedNames issued;
  for (config::Table node : root.tables("nodes")) {
    std::uint32_t& newest = issued.generations[node.text("name")];
    newest = std::max<std::int64_t>(newest, node.integer("generation", 1, {1, kMaxGeneration}));
  }
  // Release 0.4.0 wrote these two as well.
  std::ignore = root.boolean("whole", false);
  std::ignore = root.text("born", "");
  return document.finish().map([&] { return std::move(issued); });
}

std::string IssuedNames::text() const {
  std::string text =
      "# `leash keys retire` refuses a keyring that lacks one of these.\nnodes = [\n";
  for (const auto& [name, generation] : generations) {
    text += fmt::format("  {{name = {}, generation = {}}},\n", in_quotes(name), generation);
  }
  return text + "]\n";
}

IssuedNames IssuedNames::raised_to(IssuedNames given) const {
  for (const auto& [name, generation] : generations) {
    given.generations[name] = std::max(given.generations[name], generation);
  }
  return given;
}

}  // namespace leash::io
