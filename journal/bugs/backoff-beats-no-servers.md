# After a relay's short pause, robots stayed 30 s with one that had no server for them

Area: relay choice. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**Cause.** While a robot kept away from a relay, no offer of that relay counted.

**Fix.** It counts if the robot's own relay has no server for it. So do twice the slots, once that relay has lost no
round for 3 s.

**Test.** `Placement.ARelayThatWasLeftAfterAPauseIsBetterThanOneWithFewServers`.
