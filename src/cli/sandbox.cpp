// A throwaway site in one folder: keys, configs, a relay, a server, an archive and the live page.
#include <fmt/ranges.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <memory>
#include <sstream>

#include "archive/service.h"
#include "base/random.h"
#include "bases/keeper_settings.h"
#include "cli/command.h"
#include "cli/robot.h"
#include "host/relay/relay_config.h"
#include "host/server/server_config.h"
#include "io/disk/descriptor.h"
#include "io/net/address.h"
#include "io/net/socket.h"
#include "io/replace_file.h"
#include "lab/run/process/child.h"
#include "lab/run/process/signals.h"
#include "ops/http.h"
#include "ops/watch.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

// No real site's keyring has this name, so the command never issues keys from one.
constexpr const char* kSandboxKeyring = "sandbox-keyring.toml";

struct SandboxFlags {
  fs::path folder;
  std::vector<std::string> models{"ws://127.0.0.1:8000"};
  std::string address = "127.0.0.1:7300";
  std::string archive;
  int robots = 1;
  bool pretend = false;
  std::vector<std::string> settings;
};

using ConfigKeys = std::map<std::string, std::string>;  // Dotted keys, and their values in TOML.
using Drafts = std::map<fs::path, std::optional<std::string>>;

// Debian gives a computer's own name as 127.0.1.1, where no other computer reaches it.
Result<> check_name(std::string_view flag, const std::string& address) {
  const Result<io::Address> found = io::resolve_address(address);
  if (!found || ops::names_loopback(address)) return {};
  const std::string numeric = to_string(*found);
  if (!ops::names_loopback(numeric)) return {};
  return fail(
      "{} {}: on this computer that name means {}, which is loopback; give this computer's IP "
      "address on the robots' network",
      flag, address, numeric);
}

// By kind of node.
Result<std::map<std::string, ConfigKeys>> config_keys(const SandboxFlags& flags) {
  TRY(check_name("--address", flags.address));
  TRY(check_name("--archive", flags.archive));
  const std::string address = fmt::format("{:?}", flags.address);
  const std::string relays = "[" + address + "]";
  std::map<std::string, ConfigKeys> kinds{{"relay",
                                           {{"name", R"("sandbox")"},
                                            {"address", address},
                                            {"listen", address},
                                            {"keyring", fmt::format("\"{}\"", kSandboxKeyring)}}},
                                          {"server", {{"relays", relays}}},
                                          {"robot", {{"relays", relays}, {"log.keep_days", "7"}}}};
  const std::string models = fmt::format("{:?}", fmt::join(flags.models, ", "));
  const bool is_pod = flags.models.size() > 1;
  kinds["server"][is_pod ? "model.urls" : "model.url"] = is_pod ? "[" + models + "]" : models;
  if (flags.pretend) kinds["robot"]["hardware"] = R"("pretend")";
  if (!flags.archive.empty()) {
    if (const auto split = io::split_address(flags.archive); !split)
      return fail("--archive: {}", split.error().message);
    const std::string listen = fmt::format("{:?}", flags.archive);
    kinds["archive"] = {{"folder", R"("archive")"},
                        {"keyring", kinds["relay"]["keyring"]},
                        {"listen", listen},
                        {"relays", relays}};
    kinds["robot"]["log.archive"] = listen;
    if (flags.pretend) {
      kinds["archive"]["hardware"] = R"("pretend")";
      kinds["robot"]["log.archive_kb_s"] = "100000";  // There is no radio to spare.
    }
  }
  for (const std::string& setting : flags.settings) {
    const std::size_t dot = setting.find('.');
    const std::size_t equals = setting.find('=');
    const auto kind = kinds.find(setting.substr(0, dot));
    if (kind == kinds.end() || equals == std::string::npos) {
      return fail(
          "--set {}: write relay, server, robot or (with --archive) archive, a key of its config, "
          "and a value in TOML, like robot.limits.expire_after_ms=1500",
          setting);
    }
    const std::size_t last = setting.find_last_not_of(' ', equals - 1);
    kind->second[setting.substr(dot + 1, last - dot)] = setting.substr(equals + 1);
  }
  return kinds;
}

std::string with_heading(const std::string& keys) {
  return fmt::format("# `leash sandbox` rewrites this file, unless you have edited it. {:x}\n{}",
                     stable_hash(keys), keys);
}

// Absent if the user has edited the file.
std::optional<std::string> draft_config(const fs::path& file, const ConfigKeys& keys) {
  if (fs::exists(file)) {
    const std::string old = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
    if (old != with_heading(old.substr(old.find('\n') + 1))) {
      fmt::print(stderr, "You have edited {}, so no flag changes it.\n", file.string());
      return {};
    }
  }
  // The manual's settings come under headings, and no heading may reopen a dotted key's table.
  std::map<std::string, std::string> tables;
  for (const auto& [key, value] : keys) {
    const std::size_t name = key.rfind('.', key.find_first_of("\"'")) + 1;
    tables[key.substr(0, name == 0 ? 0 : name - 1)] +=
        fmt::format("{} = {}\n", key.substr(name), value);
  }
  std::string text;
  for (const auto& [table, lines] : tables) {
    text += table.empty() ? lines : fmt::format("\n[{}]\n{}", table, lines);
  }
  return with_heading(text);
}

// Runs another command of this program. Only its complaints are shown.
Result<lab::Child> start_command(std::vector<std::string> words) {
  return lab::Child::start("leash", words.front(), [&]() -> Result<> {
    std::string name = "leash";
    std::vector<char*> argv{name.data()};
    for (std::string& word : words) argv.push_back(word.data());
    argv.push_back(nullptr);
    const sigset_t none = lab::signal_set({});
    sigprocmask(SIG_SETMASK, &none, nullptr);
    if (std::freopen("/dev/null", "w", stdout) != nullptr) {
      execv(fs::read_symlink("/proc/self/exe").c_str(), argv.data());
    }
    return fail("cannot start: {}", std::strerror(errno));
  });
}

Result<> make_unless_there(const fs::path& file, const std::vector<std::string>& command) {
  if (fs::exists(file) || TRY(start_command(command)).wait().clean()) return {};
  return fail("cannot make {}", file.string());
}

// Robots that start later read their configs from the folder, so no second run may change those.
Result<io::Descriptor> take_folder(const fs::path& folder) {
  fs::create_directories(folder);
  const fs::path keyring = folder / kSandboxKeyring;
  if (!fs::is_empty(folder) && !fs::exists(keyring)) {
    return fail("{} holds other files; name a new folder, or an earlier sandbox's",
                folder.string());
  }
  TRY(make_unless_there(keyring, {"keys", "init", keyring}));
  // `leash keys` locks the folder itself.
  io::Descriptor lock(folder / "sandbox.lock", O_RDONLY | O_CREAT);
  if (lock.is_open() && flock(lock.number(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return io::cannot("lock", folder);
  return fail("a sandbox already runs in {}; end that one, or name another folder",
              folder.string());
}

// It issues the keys that those configs name.
Result<Drafts> draft_configs(const SandboxFlags& flags, std::map<std::string, ConfigKeys> kinds) {
  Drafts drafts;
  const auto draft = [&](const std::string& name, const ConfigKeys& keys) {
    const fs::path file = flags.folder / (name + ".toml");
    drafts[file] = draft_config(file, keys);
  };
  const fs::path keyring = flags.folder / kSandboxKeyring;
  const auto add_node = [&](const std::string& role, const std::string& name) -> Result<> {
    const fs::path key = flags.folder / (name + ".key");
    TRY(make_unless_there(key, {"keys", "issue", keyring, name, "--role", role, "--out", key}));
    if (!kinds.contains(role)) return {};
    ConfigKeys keys = kinds[role];
    keys.emplace("key", fmt::format("{:?}", key.filename().string()));
    if (role == "robot") keys.emplace("log.folder", fmt::format("{:?}", name + "-log"));
    draft(name, keys);
    return {};
  };
  TRY(add_node("server", "server"));
  TRY(add_node("operator", "operator"));
  // An earlier run's further robots can still join, so they must not keep its flags.
  for (int i = 1; i <= flags.robots || exists(flags.folder / fmt::format("robot-{}.key", i)); ++i) {
    TRY(add_node("robot", fmt::format("robot-{}", i)));
  }
  if (kinds.contains("archive")) draft("archive", kinds["archive"]);
  draft("relay", kinds["relay"]);
  return drafts;
}

// Only its tables say which kind of robot a config is for.
host::RobotConfig read_any_robot(config::Table root) {
  if (root.has("ros")) return read_bridged_robot(root);
  if (root.has("keeper")) return bases::read_keeper_robot_config(root).first;
  return host::read_deadline_robot_config(root);
}

// It holds the TCP ports all at once, since two nodes may have been given one port.
Result<> try_ports(const host::RelayConfig& relay, const host::ServerConfig& server,
                   const std::optional<archive::ServiceConfig>& archive) {
  const auto taken = [](std::string_view flag, const Error& error) {
    return fail("{}; choose another port with {}", error.message, flag);
  };
  const Result<ops::Port> http = ops::Port::open(relay.options.http);
  if (!http) return taken("--address", http.error());
  const Result<int> udp = io::resolve_address(relay.listen).and_then(io::bind_udp);
  if (!udp) return taken("--address", udp.error());
  ::close(*udp);
  std::optional<ops::Port> servers;
  if (!server.http.empty()) servers = TRY(ops::Port::open(server.http));
  if (archive && !ops::Port::open(archive->listen)) {
    return taken("--archive", {fmt::format("cannot listen on {}", archive->listen)});
  }
  return {};
}

Result<Exit> run_sandbox(const SandboxFlags& flags) {
  auto kinds = TRY(config_keys(flags));
  const io::Descriptor lock = TRY(take_folder(flags.folder));
  const Drafts drafts = TRY(draft_configs(flags, std::move(kinds)));
  const auto check = [&](const char* name, const auto& read) {
    const fs::path file = flags.folder / name;
    const std::optional<std::string>& draft = drafts.at(file);
    return host::read_whole(
        draft ? config::Document::parse(*draft, file) : config::Document::load(file), read);
  };
  const auto relay = TRY(check("relay.toml", host::read_relay_config));
  const auto server = TRY(check("server.toml", host::read_server_config));
  for (const auto& [file, draft] : drafts) {
    const std::string name = file.filename().string();
    if (draft && name.starts_with("robot-")) TRY(check(name.c_str(), read_any_robot));
  }
  std::optional<archive::ServiceConfig> archive;
  std::vector<std::string> nodes{"relay", "server"};
  if (!flags.archive.empty()) {
    archive = TRY(check("archive.toml", archive::read_service_config));
    nodes.emplace_back("archive");
  }
  TRY(try_ports(relay, server, archive));
  for (const auto& [file, draft] : drafts) {
    if (draft) TRY(io::replace_file(file, *draft, io::Readers::kEveryone));
  }

  sigset_t ends = lab::signal_set({SIGINT, SIGTERM, SIGCHLD});
  if (!lab::is_ignored(SIGHUP)) sigaddset(&ends, SIGHUP);
  sigprocmask(SIG_BLOCK, &ends, nullptr);
  std::map<std::string, lab::Child> children;
  for (const std::string& node : nodes) {
    children.emplace(node, TRY(start_command({node, flags.folder / (node + ".toml")})));
  }
  const ops::Port page = TRY(ops::Port::open("127.0.0.1:0"));
  const auto watch = [&]() -> Result<> { ops::watch_for_ever(page, {{relay.options.http}}); };
  children.emplace("live page", TRY(lab::Child::start("leash-watch", "watch", watch)));
  fmt::print(
      "The sandbox runs until Ctrl-C. Watch it live at http://{}/\n"
      "Start a robot with the config {}\nIf a robot stands, ask: leash status {}\n"
      "Test the model with: leash server {} --check\n",
      page.address(), (flags.folder / "robot-1.toml").string(), relay.options.http,
      (flags.folder / "server.toml").string());
  std::fflush(stdout);
  for (int signal = SIGCHLD; signal == SIGCHLD; sigwait(&ends, &signal)) {
    for (auto& [name, child] : children) {
      if (const std::optional<lab::ExitStatus> status = child.poll()) {
        fmt::print(stderr, "leash: the {} {}\n", name, status->describe());
        return Exit::kNodeCrashed;
      }
    }
  }
  return Exit::kWell;
}

}  // namespace

void add_sandbox(CLI::App& app) {
  const auto flags = std::make_shared<SandboxFlags>();
  CLI::App& command = add_command(
      app, "sandbox", "Run a throwaway relay and server, with keys and configs for your robots",
      "leash sandbox site --pretend --set 'server.model.output.kind=\"velocities\"' --set "
      "server.model.output.step_ms=100",
      [flags] { return run_sandbox(*flags); });
  command.add_option("FOLDER", flags->folder, "For the keys, configs and logs")->required();
  command.add_option("--model", flags->models, "Your model's URL; repeat it for each GPU of a pod")
      ->allow_extra_args(false)
      ->capture_default_str();
  command.add_option("--robots", flags->robots, "How many robots get a key and a config")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command.add_flag("--pretend", flags->pretend, "The robots are simulated");
  command.add_option("--address", flags->address, "Where robots reach the relay, on this computer")
      ->capture_default_str();
  command.add_option("--archive", flags->archive,
                     "Also run an archive at this address, like 127.0.0.1:7310");
  command.add_option("--set", flags->settings, "Like server.slots=4; may be repeated")
      ->allow_extra_args(false);
}

}  // namespace leash::cli
