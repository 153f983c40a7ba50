// What `leash robot`, `leash relay` and `leash server` share.
#pragma once

#include <filesystem>
#include <memory>

#include "cli/command.h"
#include "host/console.h"

namespace leash::cli {

using NodeAction = std::function<Result<Exit>(const std::filesystem::path& config, bool check)>;

inline void add_node_command(CLI::App& app, const std::string& node, const std::string& summary,
                             const std::string& check_summary, NodeAction action) {
  const auto file = std::make_shared<std::filesystem::path>();
  const auto check = std::make_shared<bool>();
  CLI::App& command = add_command(app, node, summary,
                                  fmt::format("{0} {1} /etc/leash/{1}.toml", app.get_name(), node),
                                  [file, check, action = std::move(action)] {
                                    if (!*check) host::route_spdlog_to_console();
                                    return action(*file, *check);
                                  });
  command.add_option("CONFIG", *file, fmt::format("The {}'s config file", node))->required();
  command.add_flag("--check", *check, check_summary);
}

}  // namespace leash::cli
