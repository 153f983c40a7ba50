# Robots stay with a poorly served relay if the standby is a little further from them

**Found by** a model reviewing the fix for poorly served relays. With the standby 15 ms further from the robots, and 60
ms nearer the servers, they crawled at 0.01 m/s, as under 0.3.0.

**Cause.** The race judges only the robot's own leg, and nothing adds the two up.

**Not fixed.** Letting the poor relay overrule the race [stood a fleet for good](poor-relay-traps-robots.md). Untried:
each echo gives the relay's round trip to its servers, and the race adds it.

**Test.** `tests/known-bugs/fleet/slightly-further-standby-is-never-taken.py`.
