# A robot that had been at three sites ignored the next one's limit

Area: orders. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** It drove at five times the limit, and was said to obey.

**Cause.** The relay looked for foreign lifts in the robot's editions, of which a robot keeps three.

**Fix.** A robot sends all of its lifts with its editions.

**Test.** `RollCall.KnowsOfALiftWhoseEditionTheRobotHasDropped`.
