# A robot that came back to a relay brought old telemetry

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** Positions were up to 22 s old, and the relays counted 192 m of 123 m driven.

**Cause:** The link kept its telemetry while it was a standby. The odometer began from that, and so added what
the other relay had counted.

**Fix:** Telemetry is dropped when the epoch changes, the robot reports as it attaches, and the odometer
starts afresh with each epoch.

**Test:** `Cluster.ARobotThatReturnsToARelayHasEachMetreCountedOnce`.

**Cost:** The metres between two samples are in neither relay's counter at a move: 178 m were counted of 187
m, over 18 moves.
