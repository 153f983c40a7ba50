// What relays and servers answer over HTTP: /healthz, /readyz and /metrics, for a server also
// /models/N, and for a relay /state, /keys and /timeline. A node's loop only hands over copies, a
// few a second at most, however many clients ask. All else happens on threads of lower priority.
#pragma once

#include "host/relay/relay_host.h"
#include "host/server/server_host.h"
#include "ops/http.h"

namespace leash::ops {

// The host must outlive the handler.
HttpHandler endpoints_of(host::RelayHost& relay);
HttpHandler endpoints_of(host::ServerHost& server);

}  // namespace leash::ops
