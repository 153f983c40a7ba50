// Every command in one program: build/leash, and `leash-lab` once installed.
#include "cli/commands.h"
#include "cli/program.h"

namespace leash::cli {
namespace {

void add_commands(CLI::App& app) {
  add_sim(app);
  add_demo(app);
  add_run(app);
  add_audit(app);
  add_capacity(app);
  add_fake_model(app);
  add_robot(app);
  add_node_commands(app);
}

}  // namespace
}  // namespace leash::cli

int main(int argc, char** argv) {
  return leash::cli::run_program("leash", leash::cli::add_commands, argc, argv);
}
