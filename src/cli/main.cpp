#include <exception>

#include "cli/commands.h"

int main(int argc, char** argv) try {
  using namespace leash::cli;
  CLI::App app("Leash lets small robots steer by a remote model, and never by a stale answer.",
               "leash");
  app.set_version_flag("--version", LEASH_VERSION);
  app.require_subcommand(1);
  add_sim(app);
  add_demo(app);
  add_run(app);
  add_audit(app);
  add_robot(app);
  add_relay(app);
  add_server(app);
  add_fake_model(app);
  add_keys(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& exit) {
    return exit.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : static_cast<int>(Exit::kBadInput);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "leash: %s\n", error.what());
  return static_cast<int>(leash::cli::Exit::kBadInput);
}
