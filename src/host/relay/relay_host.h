// Runs a relay's logic on a real loop and socket.
#pragma once

#include <future>
#include <string>
#include <vector>

#include "host/drain_watch.h"
#include "io/keys.h"
#include "io/loop.h"
#include "io/secure_network.h"
#include "relay/relay.h"

namespace leash::host {

// It works while its loop runs, and belongs to that loop's thread unless a call says otherwise.
class RelayHost {
 public:
  struct Snapshot {
    Instant at;  // On the relay's clock, as the times in a timeline are.
    relay::View view;
    io::NetworkStats network;
    double busy_share = 0;
    Duration up{};
    Duration max_wait{};
    std::string keyring_digest;
  };

  // `loop` and `socket` must outlive it, and the loop must not run again once it is gone.
  RelayHost(io::Loop& loop, io::Socket& socket, io::Keyring keyring, const relay::Options& options,
            io::Warn warn);

  // Hands its robots and slots over, and then stops the loop.
  void drain();
  // Links whose keys this refuses end at once.
  void set_keyring(io::Keyring keyring);
  [[nodiscard]] std::uint32_t steered() const { return relay_.steered(); }

  // Any thread may ask. Wait with a timeout: a loop that has stopped never answers.
  std::future<Snapshot> snapshot();
  std::future<std::vector<relay::TimelineEvent>> timeline(std::string robot);

 private:
  void report_load();

  io::Loop& loop_;
  std::string name_;
  Instant started_;
  Duration max_wait_;
  std::string keyring_digest_;
  io::SecureNetwork network_;
  relay::Relay relay_;
  io::Timer load_timer_;
  DrainWatch drain_watch_;
  double busy_share_ = 0;
};

}  // namespace leash::host
