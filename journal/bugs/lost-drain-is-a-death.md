# One lost datagram made a server's clean stop a fault

Area: status. Status: fixed.

**Found by:** a model testing the operator's tools.

**How it showed:** An idle server exited on SIGTERM, and was called dead.

**Cause:** It said once that it was leaving.

**Fix:** It repeats that until each relay has echoed it, for half a second at most.

**Test:** `ServerTest.ADrainIsRepeatedUntilTheRelayKnows`.

**Cost:** A server's exit takes a round trip more, or half a second beside a dead relay.
