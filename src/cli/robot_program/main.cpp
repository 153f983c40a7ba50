// The commands that a robot needs, without the libraries that the others do.
#include "cli/commands.h"
#include "cli/program.h"

int main(int argc, char** argv) {
  const auto add_commands = [](CLI::App& app) {
    leash::cli::add_robot(app);
    leash::cli::add_log(app);
  };
  return leash::cli::run_program("leash-robot", add_commands, argc, argv);
}
