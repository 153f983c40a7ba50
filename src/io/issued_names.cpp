#include "io/issued_names.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"
#include "config/document.h"
#include "io/disk/descriptor.h"
#include "io/replace_file.h"

namespace leash::io {
namespace {

std::filesystem::path issued_file(const std::filesystem::path& keyring_file) {
  std::error_code as_given;
  const std::filesystem::path real = std::filesystem::canonical(keyring_file, as_given);
  return (as_given ? keyring_file : real).string() + ".issued";
}

}  // namespace

Result<IssuedNames> read_issued_names(const std::filesystem::path& keyring_file,
                                      const Keyring& keyring) {
  IssuedNames issued;
  for (const auto& [name, node] : keyring.nodes) issued.generations[name] = node.issued;
  const std::filesystem::path file = issued_file(keyring_file);
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) {
    // Releases up to 0.3.0 kept no such file, so its absence says nothing of their keyrings.
    issued.whole = !keyring.expects_issued_names;
    return issued;
  }
  config::Document document = TRY(config::Document::load(file));
  config::Table root = document.root();
  for (config::Table node : root.tables("nodes")) {
    std::uint32_t& newest = issued.generations[node.text("name")];
    newest = std::max<std::int64_t>(newest, node.integer("generation", 1, {1, kMaxGeneration}));
  }
  // Each write makes a new file, so this also shows a backup that was written over it in place.
  const bool is_copy = root.text("born", "") != std::to_string(birth_of(file));
  issued.whole = root.boolean("whole", false) && !is_copy;
  return document.finish().map([&] { return std::move(issued); });
}

Result<> write_issued_names(const std::filesystem::path& keyring_file, const IssuedNames& issued) {
  std::string text =
      "# `leash keys retire` refuses a keyring that lacks one of these.\nnodes = [\n";
  for (const auto& [name, generation] : issued.generations) {
    text += fmt::format("  {{name = {:?}, generation = {}}},\n", name, generation);
  }
  const auto whole_text = [&](const std::filesystem::path& draft) {
    return fmt::format("{}]\nwhole = {}\nborn = \"{}\"\n", text, issued.whole, birth_of(draft));
  };
  return replace_file(issued_file(keyring_file), whole_text, Readers::kEveryone);
}

}  // namespace leash::io
