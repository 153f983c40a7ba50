// Runs a server's logic on a real loop and socket, beside its model.
#pragma once

#include <future>

#include "host/drain_watch.h"
#include "io/keys.h"
#include "io/loop.h"
#include "io/secure_network.h"
#include "server/server.h"

namespace leash::host {

// It works while its loop runs, and belongs to that loop's thread unless a call says otherwise.
class ServerHost {
 public:
  struct Snapshot {
    server::View view;
    io::NetworkStats network;
  };

  // `loop`, `socket` and `model` must outlive it, and the loop must not run again once it is gone.
  // The model calls its listener on the loop, and need do nothing more to have the server act.
  ServerHost(io::Loop& loop, io::Socket& socket, io::NodeKey key, server::Options options,
             server::Model& model);

  // Takes no more work, and stops the loop once the running work has ended.
  void drain();
  // For the handshakes from now on.
  void set_key(io::NodeKey key);

  // Any thread may ask. Wait with a timeout: a loop that has stopped never answers.
  std::future<Snapshot> snapshot();

 private:
  io::Loop& loop_;
  io::SecureNetwork network_;
  server::Server server_;
  DrainWatch drain_watch_;
};

}  // namespace leash::host
