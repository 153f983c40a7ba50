# After a slow spell, robots stay with a relay that hears far fewer slots

Area: relay choice. Status: fixed.

**Found by** a model reviewing the choice of relays. Two relays heard different servers, of 24 slots and of 2. The wide one's model was paused for
1.5 s. The robots moved, and drove at 0.36 m/s for the 70 s that they were watched. 0.3.0 does the same after a slow spell of 1 s.

**Cause,** from reading. The first relay tells its standby robots that they would be too late, by the pace of the spell. It gets no frames to
probe with, no other relay calls that server, and the verdict never ages.

**Fix.** At first, a robot that had to take turns stopped believing that verdict 10 to 15 s after it left. Now the standby
[probes with sample frames](stays-with-broken-servers.md), so the verdict ends with the spell.

**Test.** `Paths.RobotsReturnToAWideServerAfterItsSlowSpell`.
