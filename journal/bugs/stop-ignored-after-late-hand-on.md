# A stop waited for the timeout of a base that reported a command late

Area: orders. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** A pause of 22 ms caught a command on its way through a driver's thread. The base, with a timeout of
200 ms, then kept 0.4 m/s for 195 ms after a local stop.

**Cause.** `left_at()` has one answer for a command that is late, one that failed, and a controller whose speed is
unknown. The robot fell silent for all three, though in the first two the base still holds one of the last two commands.

**Fix.** The guard brakes for as long as the last timely command surely holds. The brake's step counts from the next
tick, since the late command may be leaving just then. An earlier try told a ROS base that had just joined, at rest, to
go 0.16 m/s. So the bridge now refuses every command that such a base's odometry does not bear out, and not only the
first, and any base that says that it rests still gets silence.

**Test.** `MotorLoopTest.AStopReachesATimeoutBaseThatSaidACommandWasLate`,
`TimeoutBaseTest.ABaseThatLostACommandIsBrakedUntilItLapsesUnlessItIsAtRest`,
`BridgeTest.ABaseThatJoinsAfterARecorderRampsFromRest`.

**Cost.** A controller that restarts within its timeout, and whose `at_rest()` does not say so, gets the rest of the
brake. Each refused command of a brake counts as a missed tick.
