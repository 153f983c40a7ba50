# New weights drove under the version in an old connection's metadata

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** An openpi model loaded new weights in place, and changed its metadata. They drove 4,432 ticks of a
robot that was pinned to the old version, all logged as that.

**Cause.** Metadata comes once for each connection, and was believed for as long as that lasted.

**Fix.** Where a reply names no version, the metadata's counts only if the next connection's is the same. Otherwise the
call is made again. Reading it once a second would have left a second of wrong plans. That connection was
at first made during the call if a handshake took over 5 ms, which missed a reload later in the call. Now it always
follows the reply. If three tries of one call each meet another version, the address is taken for a balancer's, and each
connection is believed. At first any three changes in 32 calls did that, so a third reload was logged under the old name.

**Behind a balancer a gap remains, and no client can close it.** The next connection may reach another replica. Take a
pool that is all on the old version, and one in which the replica that answered has just reloaded: every byte that the
server gets can be the same, but for the plan. Refusing mixed versions would stop every rolling upgrade, and still miss that.
So such a model is now [refused](../model-identity.md), unless the operator excuses it.

**Test.** `Openpi.NewWeightsAreNeverNamedByAnOldConnectionsMetadata`, `Openpi.NoSlowHandshakeHidesAReloadDuringACall`.
For the rest, `test_no_balancer_hides_a_reload`.

**Cost.** For a model that names its version only in its metadata: a connection for each call, and its handshake before
each answer leaves. With a 350 ms model and a handshake of 60 ms, a robot drove 0.1 to 0.4 m/s where it had
driven 0.94. The server names that cause, and its mend.
