#include "keys/issued_names.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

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

// A hard link keeps a file's birth, but making one sets the time of its last change, and not that
// of its last write.
bool is_untouched(const std::filesystem::path& file) {
  struct stat status {};
  return stat(file.c_str(), &status) == 0 && status.st_ctim.tv_sec == status.st_mtim.tv_sec &&
         status.st_ctim.tv_nsec == status.st_mtim.tv_nsec;
}

}  // namespace

Result<IssuedNames> read_issued_names(const std::filesystem::path& keyring_file,
                                      const Keyring& keyring) {
  IssuedNames issued;
  for (const auto& [name, node] : keyring.nodes) issued.generations[name] = node.issued;
  const std::filesystem::path file = issued_file(keyring_file);
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) {
    issued.whole = false;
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
  issued.whole = root.boolean("whole", false) && !is_copy && is_untouched(file);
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
  const std::filesystem::path file = issued_file(keyring_file);
  TRY(replace_file(file, whole_text, Readers::kEveryone));
  // Taking its name was a change too. If this fails, the list only passes for a backup.
  utimensat(AT_FDCWD, file.c_str(), nullptr, 0);
  return {};
}

}  // namespace leash::io
