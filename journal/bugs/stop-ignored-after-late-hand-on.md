# A stop waits for the timeout of a base that reports a command late (open)

**Found by** a model checking a fleet's record against the promises.

**How it showed.** A pause of 22 ms caught a command on its way through a driver's thread. The base, with a timeout of 200 ms,
then kept 0.4 m/s for 195 ms after a local stop.

**Cause.** `left_at()` has one answer for a command that is late, one that failed, and a controller whose speed is unknown.
The robot falls silent for all three.

**Tried.** Braking after any of them told a ROS base that had just joined, at rest, to go 0.16 m/s
(`BridgeTest.ABaseThatJoinsAfterARecorderRampsFromRest`). Bases written for 0.3.0 may count on that silence too. The mend
left to try is a way for a base to say that a command was only late.
