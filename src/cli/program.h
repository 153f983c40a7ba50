// The main() of `leash` and of `leash-robot`.
#pragma once

#include <cstdio>
#include <exception>

#include "cli/command.h"

namespace leash::cli {

inline int run_program(const char* name, void (*add_commands)(CLI::App&), int argc,
                       char** argv) try {
  CLI::App app("Leash lets small robots steer by a remote model, and never by a stale answer.",
               name);
  app.set_version_flag("--version", LEASH_VERSION);
  app.require_subcommand(1);
  add_commands(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(Exit::kBadInput);
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "leash: %s\n", error.what());
  return static_cast<int>(Exit::kBadInput);
}

}  // namespace leash::cli
