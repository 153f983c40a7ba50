# Robots stayed with the old relay after its replacement took its host name

Area: networks. Status: fixed.

**Found by** a model testing relays and failover.

**How it showed.** The old relay had lost the servers but still echoed. No plan came in 40 s.

**Cause.** A link in use is never closed while it echoes, and its name was not looked up again.

**Fix.** A node that no relay welcomes looks its names up again, and dials new addresses beside the old link. After
1.5 s it also takes a replacement that has the old relay's `name`.

**Test.** `RosterWorld.ANodeFollowsANameToAReplacementWhileTheOldRelayStillEchoes`.

**Cost.** While no relay has work for it, a node with two addresses for one relay changes between them about every 10
s.
