// A fleet that reaches its models over HTTP, as it would without Leash's relays. The robots, the
// physics, the fake model and the audit are those of `leash run`.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "lab/run/cast.h"

namespace leash::peers {

struct Peer {
  // The robots. `route` is "pinned", "rotate" (each goes round the servers by itself) or "haproxy".
  std::string route = "haproxy";
  double rate_hz = 1;
  double cycle_s = 0;  // Above 0, a robot sends only in the first `turn_share` of each cycle.
  double turn_share = 1;
  bool resend = false;  // After an error, the next frame goes out of turn.
  // Above 0, a robot asks HAProxy for each turn of this length, and backs off if it is refused.
  double turn_s = 0;
  double backoff_s = 10;

  // HAProxy. A time of 0 means no limit.
  std::string balance = "leastconn";
  int queue_ms = 0;
  int timeout_server_ms = 0;
  int shun_ms = 0;  // Above 0, a server that has to give up twice in a row rests this long.
  int threads = 4;
  // It grants a turn while this many slots are free, and it passes on fewer requests than this.
  int spare = 0;
  double admit_hz = 0;

  // Above 1, each server has a dynamic batcher like Triton's, within its scenario's `batch`.
  int batch = 1;
  int batch_delay_ms = 0;  // How long it holds a request while it waits for a full batch.
  double depth = 1;        // HAProxy gives a server this many batches for each slot.

  // Above 0, a server cancels a request this long after it came, and answers once it has stopped.
  int give_up_ms = 0;
  // A key and its certificate. If given, every connection uses TLS.
  std::string pem;

  std::string host = "127.0.0.1";  // HAProxy's. The servers are always on its loopback.
  // For each server and for the first relay, which stands for HAProxy.
  std::map<lab::NodeIndex, std::uint16_t> ports;
};

Result<> run_robot(const Peer& peer, lab::Station& station);
Result<> run_haproxy(const Peer& peer, lab::Station& station);
Result<> run_server(const Peer& peer, lab::Station& station);

}  // namespace leash::peers
