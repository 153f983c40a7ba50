#include "archive/service.h"
#include "cli/commands.h"
#include "cli/node_command.h"
#include "host/signals.h"

namespace leash::cli {
namespace {

Result<Exit> run_archive(const archive::ServiceConfig& config) {
  io::Loop loop;
  archive::Service service(loop, config, host::warn);
  host::obey_signals(
      loop, [&] { loop.stop(); },
      host::keyring_reloader(config.keyring_file, config.keyring,
                             [&](const io::Keyring& keyring) { service.set_keyring(keyring); }));
  return service.start().map([&](std::uint16_t port) {
    host::inform(
        fmt::format("the archive in {} listens on TCP port {}", config.folder.string(), port));
    loop.run();
    return Exit::kWell;
  });
}

Result<Exit> show_archive(const archive::ServiceConfig& config) {
  fmt::print(
      "archive in {}, listening on {}\n  takes at most {} GB a day from each robot\n"
      "  its keyring names {} nodes, and has the digest {}\n",
      config.folder.string(), config.listen, static_cast<double>(config.bytes_per_robot_day) / 1e9,
      config.keyring.nodes.size(), io::digest(config.keyring));
  return Exit::kWell;
}

}  // namespace

void add_archive(CLI::App& app) {
  add_node_command(app, "archive", "Run an archive for robots' logs. SIGHUP reloads its keyring.",
                   archive::read_service_config, run_archive, show_archive);
}

}  // namespace leash::cli
