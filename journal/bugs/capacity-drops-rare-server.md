# `leash capacity` left a pool's one fast server out of its sample

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools.

**Showed.** For 199 servers of 400 ms and one of 40 ms that batches, it read 15% over a simulation of the whole fleet.

**Cause.** Rounding could misplace 3% of the slots or robots, whatever they were worth.

**Fix.** The same bound now holds for what the servers can carry, and for the robots' weights.

**Test.** `Sample.KeepsAFewServersOrRobotsThatCountForMuch`.

**Cost.** Such fleets get a larger sample.
