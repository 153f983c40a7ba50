# A paused ROS robot that was told to exit sent no zero and did not sign off

Area: library. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** After a pause of 4 s and SIGTERM, the bridge exited in 70 ms, and status warned of an unheard robot.

**Cause.** An exit waits 0.6 s for the base to report rest, from when it should have stopped. The pause used that up
before the bridge had read fresh odometry.

**Fix.** The guard counts 30 ticks that really ran in the exit.

**Test.** `GuardTest.NoFreezeUsesUpAShutdownsWaitForTheBase`.

**Cost.** An exit waits those 0.6 s even for a base that has long been silent, unless it never drove that base.
