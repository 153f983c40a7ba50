# Robots stayed with a poorly served relay if the standby was a little further from them

Area: relay choice. Status: fixed.

**Found by** a model reviewing the fix for poorly served relays. With the standby 15 ms further from the robots, and 60
ms nearer the servers, they crawled at 0.01 m/s, as under 0.3.0.

**Cause.** The race judged only the robot's own leg, and nothing added the two up. And with no relay to spare, a poorly
served one had nobody to give its place to.

**Fix.** Letting the poor relay overrule the race [stood a fleet for good](poor-relay-traps-robots.md). Now a server tells such a
relay what its path adds to a call: the longer round trip, and 250 ms for each call that it would lose. The relay passes that on in
its echoes, and the race adds it.

**Test.** `Detours.*`, `Placement.EvenIfNoRelayIsSpare`.

**Cost.** None while no relay is poorly served. Robots of 0.3.0 still go by places alone.
