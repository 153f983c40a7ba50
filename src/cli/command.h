// What the commands of `leash` share.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <utility>

#include "base/result.h"

namespace leash::cli {

enum class Exit : int {
  kWell = 0,
  kBrokenPromise = 1,
  kBadInput = 2,
  kNodeCrashed = 3,
  kFleetWarning = 4,
  kFleetFault = 5,
};

// Adds a command with an example in its help. An Error from `action` is printed, and exits with 2.
inline CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                             const std::string& example, std::function<Result<Exit>()> action) {
  CLI::App& command = *parent.add_subcommand(name, summary);
  command.footer("Example:\n  " + example);
  command.callback([action = std::move(action)] {
    const Result<Exit> exit = action();
    if (!exit) fmt::print(stderr, "leash: {}\n", exit.error().message);
    throw CLI::RuntimeError(static_cast<int>(exit.value_or(Exit::kBadInput)));
  });
  return command;
}

}  // namespace leash::cli
