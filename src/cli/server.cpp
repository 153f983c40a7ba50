#include <optional>

#include "cli/commands.h"
#include "cli/node_command.h"
#include "host/server/server_config.h"
#include "host/server/server_host.h"
#include "host/signals.h"
#include "models/models.h"
#include "ops/endpoints.h"

namespace leash::cli {
namespace {

Result<Exit> run_server(const host::ServerConfig& config) {
  io::Loop loop;
  const Result<std::unique_ptr<io::Socket>> socket = io::open_udp(loop, host::kAnyPort);
  if (!socket) return tl::unexpected(socket.error());
  const auto model = models::connect(config.model, config.options.slots, loop);
  host::ServerHost server(loop, **socket, config.membership.key, config.options, *model,
                          host::warn);
  std::optional<ops::HttpServer> endpoints;
  if (!config.http.empty()) {
    const Result<ops::Port> http = ops::Port::open(config.http);
    if (!http) return fail("{}; set `http` to another address", http.error().message);
    endpoints.emplace(*http, ops::endpoints_of(server));
  }
  host::obey_signals(
      loop, [&] { server.drain(); },
      [&] {
        return host::reread_key(config.membership).map([&](const io::NodeKey& key) {
          server.set_key(key);
        });
      });
  host::inform(fmt::format("server {} started", config.options.name));
  loop.run();
  return Exit::kWell;
}

Result<Exit> check_model(const host::ServerConfig& config) {
  return models::check(config.model).map([](const std::string& account) {
    fmt::print("{}\n", account);
    return Exit::kWell;
  });
}

}  // namespace

void add_server(CLI::App& app) {
  add_node_command(app, "server",
                   "Run a server beside a model. SIGTERM drains it, and SIGHUP reloads its key.",
                   host::read_server_config, run_server, check_model,
                   "Make one call to the model, explain any mismatch, and exit");
}

}  // namespace leash::cli
