#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/node_command.h"
#include "host/relay/relay_config.h"
#include "host/relay/relay_host.h"
#include "host/signals.h"
#include "ops/endpoints.h"

namespace leash::cli {
namespace {

Result<Exit> run_relay(const host::RelayConfig& config) {
  io::Loop loop;
  const Result<std::unique_ptr<io::Socket>> socket = io::open_udp(loop, config.listen);
  if (!socket) return tl::unexpected(socket.error());
  host::RelayHost relay(loop, **socket, config.keyring, config.options, host::warn);
  const Result<ops::Port> http = ops::Port::open(config.http);
  if (!http) return fail("{}; set `http` to another address", http.error().message);
  const ops::HttpServer endpoints(*http, ops::endpoints_of(relay));
  host::obey_signals(
      loop, [&] { relay.drain(); },
      host::keyring_reloader(config.keyring_file, config.keyring,
                             [&](const io::Keyring& keyring) { relay.set_keyring(keyring); }));
  host::inform(fmt::format("relay {} listens on {}, and serves HTTP on {}", config.options.name,
                           config.listen, http->address()));
  loop.run();
  return Exit::kWell;
}

Result<Exit> show_relay(const host::RelayConfig& config) {
  const relay::Options& options = config.options;
  fmt::print(
      "relay {}, reached at {}, listening on {}, serving HTTP on {}\n  joins [{}]\n"
      "  aims at waits of at most {} s, and asks for {} frames\n  its keyring names {} nodes, and "
      "has the digest {}\n",
      options.name, options.address, config.listen, config.http, fmt::join(options.relays, ", "),
      to_seconds(options.max_wait), options.uplink == relay::Uplink::kAll ? "all" : "paced",
      config.keyring.nodes.size(), io::digest(config.keyring));
  return Exit::kWell;
}

}  // namespace

void add_relay(CLI::App& app) {
  add_node_command(app, "relay", "Run a relay. SIGTERM drains it, and SIGHUP reloads its keyring.",
                   host::read_relay_config, run_relay, show_relay);
}

}  // namespace leash::cli
