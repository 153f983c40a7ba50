#include "io/key_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>
#include <cerrno>
#include <cstring>
#include <iomanip>
#include <limits>
#include <sstream>

namespace leash::io {
namespace {

namespace fs = std::filesystem;

constexpr double kMaxGeneration = std::numeric_limits<std::uint32_t>::max();

Result<config::Document> load_private(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
      (status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    return fail("{0}: every user of this machine may read or write it; run: chmod o= {0}",
                path.string());
  }
  return config::Document::load(path);
}

template <std::size_t kBytes>
std::array<std::uint8_t, kBytes> from_hex(config::Table table, std::string_view key,
                                          const std::string& text) {
  std::array<std::uint8_t, kBytes> bytes{};
  const auto is_digit = [](unsigned char c) { return std::isxdigit(c) != 0; };
  if (text.size() == 2 * kBytes && std::ranges::all_of(text, is_digit)) {
    boost::algorithm::unhex(text, bytes.begin());
  } else {
    table.refuse(
        key, fmt::format("must be {} hexadecimal digits, as `leash keys` wrote them", 2 * kBytes));
  }
  return bytes;
}

Claim read_claim(config::Table table) {
  Claim claim;
  wire::Identity& identity = claim.identity;
  identity.name = table.text("name");
  if (const Result<> named = check_name(identity.name); !named) {
    table.refuse("name", named.error().message);
  }
  table.require("role", "\"robot\"");
  identity.role = table.choice("role", wire::Role::kRobot,
                               {{"robot", wire::Role::kRobot}, {"server", wire::Role::kServer}});
  identity.weight = table.number("weight", 1, {kMinWeight, kMaxWeight});
  identity.generation = table.integer("generation", 1, {1, kMaxGeneration});
  claim.secret_id = boost::endian::load_big_u32(
      from_hex<sizeof claim.secret_id>(table, "secret_id", table.text("secret_id")).data());
  return claim;
}

std::string to_toml(const Claim& claim) {
  const wire::Identity& identity = claim.identity;
  std::ostringstream name;
  name << std::quoted(identity.name);
  return fmt::format(
      "name = {}\nrole = \"{}\"\nweight = {}\ngeneration = {}\nsecret_id = \"{:08x}\"\n",
      name.str(), to_string(identity.role), identity.weight, identity.generation, claim.secret_id);
}

std::string to_toml(const Secret& secret) {
  return fmt::format("\"{:02x}\"", fmt::join(secret, ""));
}

bool sync_folder_of(const fs::path& file) {
  const int fd = open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0) return false;
  const bool synced = fsync(fd) == 0;
  close(fd);
  return synced;
}

bool fill(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(fd, text.data(), text.size());
    if (written < 0) return false;
    text.remove_prefix(written);
  }
  return true;
}

// A service must still be able to read a file that root has just changed for it.
bool keep_access(int fd, const fs::path& old_file) {
  struct stat old {};
  if (stat(old_file.c_str(), &old) != 0) return true;
  return fchown(fd, old.st_uid, old.st_gid) == 0 && fchmod(fd, old.st_mode & 0660) == 0;
}

Result<> replace_file(const fs::path& given, std::string_view text, Durability durability) {
  const auto failure = [&](std::string_view why) {
    return fail("{}: cannot write it: {}", given.string(), why);
  };
  std::error_code error;
  const fs::path path = fs::weakly_canonical(fs::absolute(given, error), error);
  if (error) return failure(error.message());
  if (fs::exists(path, error) && !fs::is_regular_file(path, error)) return failure("not a file");
  std::string draft = path.string() + ".XXXXXX";
  const int fd = mkostemp(draft.data(), O_CLOEXEC);
  if (fd < 0) return failure(std::strerror(errno));
  const bool throwaway = durability == Durability::kThrowaway;
  const bool done = fill(fd, text) && keep_access(fd, path) && (throwaway || fsync(fd) == 0) &&
                    rename(draft.c_str(), path.c_str()) == 0 && (throwaway || sync_folder_of(path));
  const int cause = errno;
  close(fd);
  if (done) return {};
  unlink(draft.c_str());
  return failure(std::strerror(cause));
}

}  // namespace

Result<NodeKey> parse_key(config::Document document) {
  config::Table root = document.root();
  if (root.has("secrets")) {
    root.refuse("secrets",
                "this is a keyring, which only relays hold; make this node's key with "
                "`leash keys issue`");
  }
  NodeKey key{read_claim(root), from_hex<sizeof(Secret)>(root, "key", root.text("key"))};
  return document.finish().map([&] { return key; });
}

Result<Keyring> parse_keyring(config::Document document) {
  config::Table root = document.root();
  Keyring keyring;
  for (const std::string& secret : root.texts("secrets")) {
    keyring.secrets.push_back(from_hex<sizeof(Secret)>(root, "secrets", secret));
  }
  if (keyring.secrets.empty() || keyring.secrets.size() > kMaxSecrets) {
    root.refuse("secrets",
                fmt::format("a keyring has 1 to {}; make one with `leash keys init`", kMaxSecrets));
  }
  for (config::Table table : root.tables("nodes")) {
    const auto [identity, secret_id] = read_claim(table);
    const auto revoked =
        static_cast<std::uint32_t>(table.integer("revoked", 0, {0, kMaxGeneration}));
    const Keyring::Node node{identity.role, identity.weight, secret_id, identity.generation,
                             revoked};
    if (!keyring.nodes.emplace(identity.name, node).second) {
      table.refuse("name", "this node is listed twice; keep the entry with the higher numbers");
    }
  }
  return document.finish().map([&] { return std::move(keyring); });
}

Result<NodeKey> read_key(const fs::path& path) { return load_private(path).and_then(parse_key); }

Result<Keyring> read_keyring(const fs::path& path) {
  return load_private(path).and_then(parse_keyring);
}

Result<> write_key(const fs::path& path, const NodeKey& key, Durability durability) {
  return replace_file(
      path,
      fmt::format("# One Leash node's key. It stops working if any value is changed.\n{}key = {}\n",
                  to_toml(key.claim), to_toml(key.key)),
      durability);
}

Result<> write_keyring(const fs::path& path, const Keyring& keyring, Durability durability) {
  std::string text =
      "# A Leash keyring, for relays only. Change it with `leash keys`.\nsecrets = [\n";
  for (const Secret& secret : keyring.secrets) {
    text += fmt::format("  {},  # {:08x}\n", to_toml(secret), secret_id(secret));
  }
  text += "]\n";
  for (const auto& [name, node] : keyring.nodes) {
    const Claim newest{{name, node.role, node.weight, node.issued}, node.secret_id};
    text += fmt::format("\n[[nodes]]\n{}revoked = {}\n", to_toml(newest), node.revoked);
  }
  if (text.size() > config::kMaxFileBytes) {
    return fail("{}: {} nodes are too many for one keyring", path.string(), keyring.nodes.size());
  }
  return replace_file(path, text, durability);
}

}  // namespace leash::io
