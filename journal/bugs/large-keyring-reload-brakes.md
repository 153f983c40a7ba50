# Reloading a large keyring braked the fleet

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** With 30,000 nodes, 13 of 24 robots slowed during reloads. A slow disk did the same with any
keyring.

**Cause.** SIGHUP read, parsed and noted the file on the node's only loop.

**Fix.** Every node reads its key or keyring on another thread, and posts the result to the loop.

**Test.** `KeysInUse.ARobotDrivesWhileItsRelaysWaitForTheirKeyring`.

**Cost.** One idle thread in each node.
