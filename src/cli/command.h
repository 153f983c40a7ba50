// What the commands of `leash` share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <utility>

#include "base/try.h"

namespace leash::cli {

enum class Exit : int {
  kWell = 0,
  kBrokenPromise = 1,
  kBadInput = 2,
  kNodeCrashed = 3,
  kNotKnown = 3,  // Only of `log` and `robot`, which start no other node.
  kFleetWarning = 4,
  kFleetFault = 5,
};

// A node that crashes is a failure even if every promise held.
inline Exit exit_for(std::integral auto broken_promises, std::size_t crashes = 0) {
  if (broken_promises > 0) return Exit::kBrokenPromise;
  return crashes > 0 ? Exit::kNodeCrashed : Exit::kWell;
}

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

// Each adds one command, or one family of commands.
void add_sim(CLI::App& app);
void add_run(CLI::App& app);
void add_demo(CLI::App& app);
void add_sandbox(CLI::App& app);
void add_capacity(CLI::App& app);
void add_audit(CLI::App& app);
void add_watch(CLI::App& app);
void add_order(CLI::App& app);
void add_desk(CLI::App& app);
void add_fake_model(CLI::App& app);
void add_keys(CLI::App& app);
void add_log(CLI::App& app);
void add_log_fetch(CLI::App& app);  // After add_log(). A robot's program does without it.
void add_robot(CLI::App& app);
void add_nodes(CLI::App& app);

}  // namespace leash::cli
