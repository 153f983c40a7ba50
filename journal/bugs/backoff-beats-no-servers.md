# After a relay's short pause, robots stayed 30 s with one that had no server for them

**Found by** a model checking a fleet's record against the promises.

**Cause.** While a robot kept away from a relay, no offer of that relay counted.

**Fix.** A better welcome counts even then.

**Test.** `Placement.ARelayThatWasLeftAfterAPauseIsBetterThanOneWithFewServers`.
