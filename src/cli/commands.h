// Each function adds one command, or one family of commands, and lives in a file of that name.
#pragma once

#include "cli/command.h"

namespace leash::cli {

void add_sim(CLI::App& app);
void add_run(CLI::App& app);
void add_demo(CLI::App& app);
void add_capacity(CLI::App& app);
void add_archive(CLI::App& app);
void add_audit(CLI::App& app);
void add_watch(CLI::App& app);
void add_fake_model(CLI::App& app);
void add_keys(CLI::App& app);
void add_log(CLI::App& app);
void add_robot(CLI::App& app);
void add_relay(CLI::App& app);
void add_server(CLI::App& app);

// Those that a relay's or a server's machine has.
inline void add_node_commands(CLI::App& app) {
  add_relay(app);
  add_server(app);
  add_archive(app);
  add_keys(app);
  add_watch(app);
  add_log(app);
}

}  // namespace leash::cli
