# Two freezes of 25 ms in writes made a local stop take over 300 ms

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** With `base_timeout_ms = 200` at 0.4 m/s, the process was paused for 25 ms inside `send()` of each of
a stop's first two commands. The loop went silent at 0.24 m/s, and rest came after about 320 ms in 8 of 8 stops.

**Cause.** The guard fell silent at the second late write, so that a stop would last no longer than the base's own. But
the base's timeout starts afresh from that write, so silence was the slowest choice left.

**Fix.** The rule is gone. The brake goes on while the base surely holds a command, and a late write that ended before
the timeout renews that.

**Test.** `MotorLoopTest.AStopEndsInTimeThoughEachOfItsWritesIsFrozen`,
`LongTimeoutTest.TheBrakeGoesOnFromTheEndOfEachLateWrite`.

**Cost.** After a power cut, such a robot's log lists candidates for longer: a timeout for each command of the ramp.
