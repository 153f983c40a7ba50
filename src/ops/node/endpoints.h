// What relays and servers answer over HTTP: /healthz, /readyz and /metrics, for a server also
// /models/N, and for a relay /state, /keys and /timeline. A node's loop only hands over copies, a
// few a second at most, however many clients ask. All else happens on threads of lower priority.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "host/relay/relay_host.h"
#include "host/server/server_host.h"
#include "ops/http.h"
#include "ops/state.pb.h"

namespace leash::ops {

// What a hub tells each customer of its robots: a RelayState. Any thread may ask.
class Accounts {
 public:
  void renew(const RelayState& hub);
  // Empty while there is no recent one.
  [[nodiscard]] std::string of(const std::string& site) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> by_site_;
  Instant good_until_ = Instant::min();
};

// The host, and the accounts that it renews, must outlive the handler.
HttpHandler endpoints_of(host::RelayHost& relay, Accounts* accounts = nullptr);
HttpHandler endpoints_of(host::ServerHost& server);

}  // namespace leash::ops
