# The bench test added odometry's delay to the timeout

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** With odometry 100 ms late, it advised 145 ms for a timeout of 45. After a freeze of 115 ms, braking wheels
were then told up to 0.28 m/s more in one step.

**Cause.** The guard takes the timeout as the most that a base holds a command, and 20 ms less as the least. The test
bounded only the most.

**Fix.** The test also works out the least, and refuses if the two are over 20 ms apart. A clock that is behind still
passes, since only a true delay also shows in the rise.

**Test.** `BenchTest.RefusesOdometryWhoseDelayHidesTheTimeout`.

**Left.** A running robot cannot see that a user has rounded the timeout up.
