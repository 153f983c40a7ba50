#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <future>
#include <optional>
#include <set>

#include "cli/command.h"
#include "host/signals_blocked.h"
#include "io/replace_file.h"
#include "keys/issued_names.h"
#include "keys/key_files.h"
#include "ops/keys_reports.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  fs::path keyring;
  std::vector<std::string> names;
  std::optional<std::string> role;
  std::optional<double> weight;
  fs::path out;
  std::vector<std::string> relays;
  bool keep_newest = false;
  bool force = false;
};

constexpr std::string_view kPassItOn =
    "Copy the keyring to every relay and to the archive, and reload them.";

// Limited, so that a wrong clock cannot use up a node's generations.
std::uint32_t date_s() {
  const std::time_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  return std::clamp<std::int64_t>(now, 0, io::kMaxGeneration - 1'000'000);
}

Result<io::Keyring> read_and_note(const Arguments& arguments) {
  return io::read_keyring(
      arguments.keyring, [](const std::string& sentence) { fmt::print(stderr, "{}\n", sentence); });
}

Result<io::IssuedNames> issued_names(const Arguments& arguments, const io::Keyring& keyring) {
  return io::IssuedNames::beside(arguments.keyring).read().map([&](const io::IssuedNames& noted) {
    return noted.raised_to(io::IssuedNames::in(keyring));
  });
}

// The list starts afresh, with the next note_names().
Result<> forget_names(const Arguments& arguments) {
  const fs::path file = io::IssuedNames::beside(arguments.keyring).file();
  std::error_code error;
  fs::remove(file, error);
  if (error) return fail("{}: cannot delete it: {}", file.string(), error.message());
  return {};
}

// A restored keyring may list a node, but not its newest key.
io::Keyring with_newest_keys(const Arguments& arguments, io::Keyring keyring) {
  if (const Result<io::IssuedNames> issued = issued_names(arguments, keyring)) {
    for (auto& [name, node] : keyring.nodes) node.issued = issued->generations.at(name);
  }
  return keyring;
}

// A failure only warns, so that nothing stands in the way of a revocation.
void note_names(const Arguments& arguments, const io::Keyring& keyring) {
  const Result<> noted =
      io::IssuedNames::beside(arguments.keyring).raise(io::IssuedNames::in(keyring));
  if (!noted) fmt::print(stderr, "{}\n", noted.error().message);
}

Result<> store(const Arguments& arguments, const io::Keyring& keyring) {
  const host::SignalsBlocked blocked;  // Or Ctrl-C would leave a draft that holds the secrets.
  return io::write_keyring(arguments.keyring, keyring);
}

// Two commands at once would lose one's change, which may be a revocation. The keyring is replaced
// on each write, so the lock is on its folder. It lasts until the process exits.
Result<> lock(const fs::path& keyring) {
  const fs::path folder = fs::weakly_canonical(fs::absolute(keyring)).parent_path();
  const int fd = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0 || flock(fd, LOCK_EX) != 0) {
    return fail("{}: {}", folder.string(), std::strerror(errno));
  }
  io::remove_drafts({keyring});
  return {};
}

Result<Exit> save(const Arguments& arguments, const io::Keyring& keyring, std::string_view done) {
  TRY(store(arguments, keyring));
  TRY(read_and_note(arguments));
  note_names(arguments, keyring);
  fmt::print("{}\n", done);
  return Exit::kWell;
}

Result<Exit> init(const Arguments& arguments) {
  TRY(lock(arguments.keyring));
  if (fs::exists(arguments.keyring)) {
    return fail(
        "{} exists, and a new keyring would lock out every node; to change its secret, use "
        "`leash keys rotate`",
        arguments.keyring.string());
  }
  TRY(forget_names(arguments));
  return save(
      arguments, io::new_keyring(),
      fmt::format("Wrote {}. Give it to relays and the archive only.", arguments.keyring.string()));
}

Result<fs::path> key_file(const Arguments& arguments, const std::string& name) {
  fs::path file = arguments.out;
  if (file.empty() || fs::is_directory(file)) {
    if (name.find('/') != std::string::npos) return fail("{}: name its file with --out", name);
    file /= name + ".key";
  } else if (arguments.names.size() > 1) {
    return fail("{}: with several names, --out must be a folder that exists", file.string());
  }
  if (fs::exists(file)) {
    const Result<io::NodeKey> old = config::Document::load(file).and_then(io::parse_key);
    if (!old || old->claim.identity.name != name) {
      return fail("{} exists, and is not a key of {}; choose another --out", file.string(), name);
    }
  }
  return file;
}

Result<io::NodeKey> next_key(const Arguments& arguments, io::Keyring& keyring,
                             const std::string& name) {
  const auto known = keyring.nodes.find(name);
  if (known == keyring.nodes.end() && !arguments.role) {
    return fail("{} is new; add --role robot, server or operator", name);
  }
  const io::Keyring::Node last = known != keyring.nodes.end() ? known->second : io::Keyring::Node{};
  return io::issue_key(keyring, name, arguments.role ? *io::parse_role(*arguments.role) : last.role,
                       arguments.weight.value_or(last.weight), date_s());
}

using KeyFile = std::pair<fs::path, io::NodeKey>;

// One result for each that was tried. It stops soon after one has failed.
std::vector<Result<>> write_keys(const std::vector<KeyFile>& keys) {
  constexpr std::size_t kAtOnce = 64;  // A disk syncs many files almost as quickly as one.
  std::vector<Result<>> results;
  for (bool failed = false; results.size() < keys.size() && !failed;) {
    const host::SignalsBlocked blocked;
    std::vector<std::future<Result<>>> writes;
    for (std::size_t i = results.size(); i < keys.size() && writes.size() < kAtOnce; ++i) {
      writes.push_back(std::async(std::launch::async, [&next = keys[i]] {
        return io::write_key(next.first, next.second);
      }));
    }
    for (auto& write : writes) failed |= !results.emplace_back(write.get());
  }
  return results;
}

// `retire` and `revoke --keep-newest` trust that a node's newest key exists, so the keyring learns
// of it only once it does. But it learns of new names first, so that each key can be revoked.
Result<Exit> issue(const Arguments& arguments, io::Keyring keyring) {
  io::Keyring planned = keyring;
  std::vector<KeyFile> keys;
  std::vector<fs::path> files;
  const io::IssuedNames issued = TRY(issued_names(arguments, keyring));
  for (const std::string& name : std::set(arguments.names.begin(), arguments.names.end())) {
    // A node that a restored keyring lacks still has a key, which the new one must outrank.
    if (const auto lost = issued.generations.find(name);
        arguments.role && lost != issued.generations.end()) {
      planned.nodes.insert({name, {.issued = lost->second}});
    }
    const io::NodeKey key = TRY(next_key(arguments, planned, name));
    keys.emplace_back(files.emplace_back(TRY(key_file(arguments, name))), key);
  }
  io::remove_drafts(files);
  io::Keyring with_names = keyring;
  with_names.nodes.insert(planned.nodes.begin(), planned.nodes.end());
  note_names(arguments, keyring);
  TRY(store(arguments, with_names));

  const std::vector<Result<>> results = write_keys(keys);
  std::string done;
  for (std::size_t i = 0; i < results.size(); ++i) {
    if (!results[i]) continue;
    const wire::Identity& node = keys[i].second.claim.identity;
    keyring.nodes[node.name] = planned.nodes.at(node.name);
    done += fmt::format("Wrote {}: {} {}, weight {}, generation {}.\n", files[i].string(),
                        io::to_string(node.role), node.name, node.weight, node.generation);
  }
  TRY(store(arguments, keyring).map_error([](const Error& error) {
    return Error{error.message + ". The keyring does not list the new keys, so issue them again"};
  }));
  note_names(arguments, keyring);
  fmt::print("{}", done);
  for (const Result<>& result : results) TRY(result);
  return Exit::kWell;
}

Result<Exit> revoke(const Arguments& arguments, io::Keyring keyring) {
  std::string done;
  for (const std::string& name : arguments.names) {
    const auto found = keyring.nodes.find(name);
    if (found == keyring.nodes.end()) {
      return fail(
          "{} has issued no key to {}; `leash keys list` shows the names. If the keyring is a "
          "backup from before that node, issue it a key, and then revoke all of its keys",
          arguments.keyring.string(), name);
    }
    io::Keyring::Node& node = found->second;
    if (!arguments.keep_newest) {
      io::revoke_all_keys(node, date_s());
      done += fmt::format("Revoked every key of {}.\n", name);
    } else if (node.revoked < node.issued - 1) {
      node.revoked = node.issued - 1;
      done += fmt::format("Revoked {} up to generation {}.\n", name, node.revoked);
    } else {
      done += fmt::format(
          "Revoked nothing: the keyring knows of no older key of {} that works. If it is a "
          "backup, issue another key, and revoke again.\n",
          name);
    }
  }
  return save(arguments, keyring, done.append(kPassItOn));
}

Result<Exit> rotate(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.secrets.size() == io::kMaxSecrets) {
    return fail("the keyring has {} secrets; first run `leash keys retire`", io::kMaxSecrets);
  }
  keyring.secrets.push_back(io::random_secret());
  return save(arguments, keyring,
              fmt::format("Added secret {:08x}. {}\nThen issue each node a new key, and run `leash "
                          "keys retire`.",
                          io::secret_id(keyring.secrets.back()), kPassItOn));
}

Result<> check_lists_every_node(const Arguments& arguments, const io::Keyring& keyring) {
  const io::IssuedNames issued = TRY(issued_names(arguments, keyring));
  for (const auto& [name, generation] : issued.generations) {
    if (keyring.nodes.contains(name) || io::is_retired_secret(name)) continue;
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

Result<Exit> retire(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.secrets.size() == 1)
    return fail("there is no old secret; `leash keys rotate` adds a new one");
  const std::uint32_t newest = io::secret_id(keyring.secrets.back());
  std::vector<std::string_view> behind;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked < node.issued && node.secret_id != newest) behind.push_back(name);
  }
  if (!arguments.force && !behind.empty()) {
    return fail(
        "{} {} no key from the newest secret, and would be locked out; issue each one, "
        "revoke it, or add --force",
        fmt::join(behind, ", "), behind.size() == 1 ? "has" : "have");
  }
  std::string heard;
  if (!arguments.force) {
    TRY(check_lists_every_node(arguments, keyring));
    heard = TRY(ask_relays(arguments, keyring));
  }
  io::retire_secrets(keyring);
  TRY(save(arguments, keyring,
           fmt::format("{}Only secret {:08x} is left. {}", heard, newest, kPassItOn)));
  // Nodes that the keyring lacked are locked out now.
  TRY(forget_names(arguments));
  note_names(arguments, keyring);
  return Exit::kWell;
}

Result<Exit> list(const Arguments& /*arguments*/, const io::Keyring& keyring) {
  constexpr std::string_view kRow = "{:<24} {:<7} {:>7} {:>11}  {}\n";
  fmt::print(kRow, "NAME", "ROLE", "WEIGHT", "GENERATION", "STATE");
  const std::uint32_t newest = io::secret_id(keyring.secrets.back());
  for (const auto& [name, node] : keyring.nodes) {
    if (io::is_retired_secret(name)) continue;
    std::string state = node.secret_id == newest ? "valid" : "valid, from an old secret";
    if (node.revoked < node.issued - 1) state += "; older keys are not revoked";
    if (!io::admit(keyring, {{name, node.role, node.weight, node.issued}, node.secret_id})) {
      state = node.revoked >= node.issued ? "revoked" : "from a retired secret";
    }
    fmt::print(kRow, name, io::to_string(node.role), node.weight, node.issued, state);
  }
  std::fflush(stdout);
  fmt::print(stderr, "The keyring's digest is {}.\n", io::digest(keyring));
  return Exit::kWell;
}

}  // namespace

void add_keys(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Make, revoke and rotate the keys of a cluster");
  keys.require_subcommand(1);
  keys.footer(
      "Example:\n  leash keys init keyring.toml\n"
      "  leash keys issue keyring.toml picker-7 --role robot");
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const std::string& name, const std::string& summary,
                       const std::string& example, std::function<Result<Exit>()> action) {
    CLI::App& command =
        add_command(keys, name, summary, fmt::format("leash keys {} keyring.toml{}", name, example),
                    std::move(action));
    command.add_option("KEYRING", arguments->keyring, "The keyring's file")->required();
    return &command;
  };
  const auto on_keyring = [&](auto action) {
    return [arguments, action]() -> Result<Exit> {
      TRY(lock(arguments->keyring));
      return action(*arguments, with_newest_keys(*arguments, TRY(read_and_note(*arguments))));
    };
  };

  add("init", "Make the keyring that relays and the archive hold", "",
      [arguments] { return init(*arguments); });

  CLI::App* command = add("issue", "Make a key for each of these robots or servers",
                          " picker-7 --role robot --out picker-7.key", on_keyring(issue));
  command->add_option("NAME", arguments->names, "The nodes' names")->required();
  command->add_option("--role", arguments->role, "Default: that of the node's last key")
      ->check(CLI::IsMember({"robot", "server", "operator"}));
  command->add_option("--weight", arguments->weight,
                      "A robot's share of a short pool. Default: that of its last key, or 1");
  command->add_option("--out", arguments->out, "The key's file, or a folder for NAME.key");

  command = add("revoke", "Refuse the keys issued so far to these nodes", " picker-7",
                on_keyring(revoke));
  command->add_option("NAME", arguments->names, "The nodes' names")->required();
  command->add_flag("--keep-newest", arguments->keep_newest, "Refuse only their older keys");

  add("rotate", "Add a new secret, from which keys are issued from now on", "", on_keyring(rotate));
  command = add("retire", "Remove the old secrets, and so refuse the keys made from them",
                " --relay 10.0.0.7:7300", on_keyring(retire));
  command->add_option("--relay", arguments->relays,
                      "HOST:PORT where a relay serves HTTP; one is enough to find the others");
  command->add_flag("--force", arguments->force,
                    "Ask no relay, and retire even if that locks nodes out");
  add("list", "Show the nodes and the state of their keys", "", on_keyring(list));
}

}  // namespace leash::cli
