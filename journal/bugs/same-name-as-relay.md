# A node that shared a relay's name never used that relay

Area: keys. Status: fixed.

**Found by** models testing relays and the operator's tools.

**How it showed.** A server named after its host, like the relay there, never joined, and nothing said so.

**Cause.** The roster's test for having dialled itself compared names alone.

**Fix.** Only a relay makes that test.

**Test.** `RosterWorld.ARobotMayShareARelaysName`.

**Cost.** None.
