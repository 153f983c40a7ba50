# A failover reset a local stop's age

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** A stop of over a minute went back from a fault to a warning when its robots changed relay.

**Cause:** Each relay timed the halt by its own watch.

**Fix:** The robot reports how long it has been halted.

**Test:** `Cluster.ALocalStopKeepsItsAgeThroughAFailover`.

**Cost:** None.
