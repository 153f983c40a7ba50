// The main() of each program.
#pragma once

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <exception>
#include <new>

#include "base/build.h"
#include "cli/command.h"
#include "io/disk/descriptor.h"

namespace leash::cli {

// An exception could not leave every thread and library, and unwinding may itself need memory.
[[noreturn]] inline void exit_for_lack_of_memory() {
  std::fputs("leash: out of memory; give it more, or a smaller input\n", stderr);
  std::_Exit(static_cast<int>(Exit::kBadInput));
}

inline int run_program(const char* name, int argc, char** argv,
                       std::initializer_list<void (*)(CLI::App&)> commands) try {
  io::fill_standard_descriptors();
  std::set_new_handler(exit_for_lack_of_memory);
  CLI::App app("Leash lets small robots steer by a remote model, and never by a stale answer.",
               name);
  app.set_version_flag("--version", std::string(build()));
  app.require_subcommand(1);
  for (const auto add : commands) add(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(Exit::kBadInput);
  }
  return 0;
} catch (const std::exception& error) {
  // That is all that std::thread says when it has no room for a stack.
  const bool no_thread = std::string_view(error.what()) == std::strerror(EAGAIN);
  std::fprintf(stderr, "leash: %s\n",
               no_thread ? "cannot start a thread: out of memory, or at the limit of processes"
                         : error.what());
  return static_cast<int>(Exit::kBadInput);
}

}  // namespace leash::cli
