# With distant servers, a restarted standby took the fleet

Area: relay choice. Status: fixed.

**Found by** a model reviewing the fix for poorly served relays, in 5 of 6 restarts.

**Cause.** A new link's round trip starts at zero and rises slowly, so the steering relay seemed the poorer.

**Fix.** A server compares against a link only after 16 echoes.

**Test.** `Placement.AStandbyThatReturnsIsNotTakenForNearerToDistantServers`.
