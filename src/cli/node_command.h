// What `leash robot`, `leash relay` and `leash server` share.
#pragma once

#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "host/common_config.h"
#include "host/console.h"
#include "host/signals.h"
#include "keys/key_note.h"

namespace leash::cli {

template <typename Config>
using NodeAction = std::type_identity_t<std::function<Result<Exit>(const Config&)>>;

// For --check, which makes no folder.
inline Result<> check_may_be_folder(std::filesystem::path path) {
  for (std::error_code unseen; path.has_relative_path(); path = path.parent_path()) {
    if (exists(path, unseen) && !is_directory(path, unseen)) {
      return fail("{} is a file; name a folder", path.string());
    }
  }
  return {};
}

// For --check. Only systemd tells a packaged service that its notes on `file` are in `folder`.
// `check` must write none there, since the service could not read a note of root's.
inline Result<> check_against_service(const char* folder, const std::filesystem::path& file,
                                      const std::function<Result<>()>& check) {
  if (std::error_code unseen; !io::state_folder().empty() ||
                              !file.string().starts_with("/etc/leash/") ||
                              !std::filesystem::exists(folder, unseen)) {
    return {};
  }
  fmt::print("the packaged service has the STATE_DIRECTORY {}, and by default saves there\n",
             folder);
  return check();
}

inline Result<> check_key_against_service(const char* folder, const host::Membership& member) {
  return check_against_service(folder, member.key_file, [&] {
    return io::check_not_superseded(member.key_file, member.key.claim.identity, 0, folder);
  });
}

using NodeCheck = std::function<Result<Exit>(const std::filesystem::path&)>;

// The usual --check: `read` takes the config's keys, which then go to `show`.
template <typename Config>
NodeCheck showing(Config (*read)(config::Table), const NodeAction<Config>& show) {
  return [=](const std::filesystem::path& file) {
    return host::load_config(file, read).and_then(show);
  };
}

// `read` takes the config's keys, which then go to `run`.
template <typename Config>
CLI::App& add_node_command(
    CLI::App& app, const std::string& node, const std::string& summary,
    Config (*read)(config::Table), const NodeAction<Config>& run, const NodeCheck& check_file,
    const std::string& check_summary = "Show what the config says, and exit") {
  const auto file = std::make_shared<std::filesystem::path>();
  const auto check = std::make_shared<bool>();
  CLI::App& command = add_command(
      app, node, summary, fmt::format("{0} {1} /etc/leash/{1}.toml", app.get_name(), node), [=] {
        if (*check) return check_file(*file);
        host::Signals::defer_reloads();
        host::route_spdlog_to_console();
        return host::load_config(*file, read).and_then(run);
      });
  command.add_option("CONFIG", *file, fmt::format("The {}'s config file", node))->required();
  command.add_flag("--check", *check, check_summary);
  return command;
}

}  // namespace leash::cli
