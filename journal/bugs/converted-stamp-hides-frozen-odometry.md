# A frozen stamp that jittered passed for a running clock

Area: bases. Status: fixed.

**Found by** a model testing the fixes to odometry.

**Showed.** A base's clock was 37 s ahead, and the program converted the last reading's stamp anew for each call. After
the driver froze, the robot drove 5 m at twice its commands, with no halt.

**Cause.** A stamp in the future counted as now if it was 1 µs over the last one. Reading two clocks gives that much
jitter.

**Fix.** Such a stamp must differ from the last admitted one by half of the time since then, or by half a second. A
clock that was set back still counts at once.

**Test.** `FollowingCheck.AFrozenStampThatIsAheadDoesNotRiseByTheJitterOfItsConversion`.
