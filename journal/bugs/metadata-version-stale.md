# New weights drove under the version in an old connection's metadata

**Found by** a model testing the clients and connectors.

**How it showed.** An openpi model loaded new weights in place, and changed its metadata. They drove 4,432 ticks of a
robot that was pinned to the old version, all logged as that.

**Cause.** Metadata comes once for each connection, and was believed for as long as that lasted.

**Fix.** Where a reply names no version, the metadata's counts only if the next connection's is the same. Otherwise the
call is made again. Reading it once a second would have left a second of wrong plans. Two gaps remain, and a version in
each reply closes both. A handshake of over 5 ms is made during the call, and misses a reload later in that call. And
if three tries of one call each meet another version, the address is taken for a balancer's, and each connection is
believed. At first any three changes in 32 calls did that, so a third reload was logged under the old name.

**Test.** `Openpi.NewWeightsAreNeverNamedByAnOldConnectionsMetadata`.

**Cost.** For a model that names its version only in its metadata: a connection for each call, and up to 5 ms before
each answer leaves.
