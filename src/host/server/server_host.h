// Runs a server's logic on a real loop and socket, beside its models.
#pragma once

#include "host/entropy.h"
#include "host/node_host.h"
#include "server/server.h"

namespace leash::host {

class ServerHost : public NodeHost<server::Server> {
 public:
  struct Snapshot {
    server::View view;
    io::NetworkStats network;
  };

  // The models, one for each GPU, must outlive it. Each calls its listener on the loop, and the
  // server then acts.
  ServerHost(io::Loop& loop, io::Socket& socket, io::NodeKey key, const server::Options& options,
             const std::vector<server::Model*>& gpus)
      : NodeHost(loop, socket, std::move(key), options.warn, [&](io::SecureNetwork& network) {
          return server::Server(loop.clock().now(), options, network, gpus, entropy(),
                                [&network] { network.reschedule(); });
        }) {}

  // For the handshakes from now on.
  void set_key(io::NodeKey key) {
    if (!key.passes.empty()) node_.set_sites(now(), key.sites());
    network_.set_credentials(std::move(key));
  }

  // As in ask().
  std::future<Snapshot> snapshot() {
    return ask([this] { return Snapshot{node_.view(), network_.stats()}; });
  }
};

}  // namespace leash::host
