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
  add_watch(app);
  add_robot(app);
  add_relay(app);
  add_server(app);
  add_archive(app);
  add_log(app);
  add_fake_model(app);
  add_keys(app);
}

}  // namespace
}  // namespace leash::cli

int main(int argc, char** argv) {
  return leash::cli::run_program("leash", leash::cli::add_commands, argc, argv);
}
