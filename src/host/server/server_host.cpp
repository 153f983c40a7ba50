#include "host/server/server_host.h"

#include <utility>

#include "host/ask.h"
#include "host/entropy.h"

namespace leash::host {

ServerHost::ServerHost(io::Loop& loop, io::Socket& socket, io::NodeKey key, server::Options options,
                       server::Model& model)
    : loop_(loop),
      network_(loop, socket, std::move(key), options.warn),
      server_(loop.clock().now(), std::move(options), network_, model, entropy(),
              [this] { network_.reschedule(); }),
      drain_watch_(loop, [this] { return server_.drained(); }) {
  network_.drive(server_);
}

void ServerHost::drain() {
  server_.drain(loop_.clock().now());
  network_.reschedule();
  drain_watch_.watch();
}

void ServerHost::set_key(io::NodeKey key) { network_.set_credentials(std::move(key)); }

std::future<ServerHost::Snapshot> ServerHost::snapshot() {
  return ask(loop_, [this] { return Snapshot{server_.view(), network_.stats()}; });
}

}  // namespace leash::host
