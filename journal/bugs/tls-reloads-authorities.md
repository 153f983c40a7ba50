# Each TLS connection to a model read all the system's authorities

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors. Behind a server that closes after each reply, that took 54 ms
from every plan.

**Cause.** Each connection made its own TLS context.

**Fix.** A client keeps its context for its next connections. The watcher for refusals keeps its client.

**Test.** `SecureModel.ReadsItsAuthoritiesOnceForManyConnections`.

**Cost.** A changed `ca_file` is read only when a connection has failed.
