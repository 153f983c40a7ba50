# A robot stood for minutes after a spell of slow syncs

Area: logs. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** After ten seconds of 24 ms syncs, robots stood for over four minutes on an idle pool.

**Cause.** The robot reports the median of its last 15 syncs, so the relay sent no plans, so nothing synced. Only syncs
of over 25 ms were timed again, and slowly.

**Fix.** While the relay says that no answer can come in time, or gives no cause, the robot times its disk each second,
and ten times a second once a sync was quicker than the median.

**Test.** `RobotTest.TimesItsDiskAgainWhileThatMayBeWhatKeepsPlansAway`.

**Cost.** Such a robot syncs an empty batch about once a second, unless its syncs take under 1 ms.

## Robots that still stood for 5 to 18 s

These had 40 ms syncs, with which a plan has about 3 ms to spare, and drives one tick. Traces of their relay showed that
the disk was known to be well again within 2.5 s, and then one of two things.

- One frame that a stall had held up added 10 ms to the robot's uplink time, so no server seemed quick enough. Such a
  robot sends a frame a second, and each took off only a quarter of that. **Now** one quicker frame replaces the figure
  of a robot that has no server. The test is `SchedulerTest.ARobotThatOneLateFrameLeftWithNoServerHasOneAfterItsNext`.
- On a loaded machine the model really took 10 ms longer, or the robot's tick came late, for seconds on end. No plan
  could drive then. That remains, and in 14 runs beside builds it held up four robots of 168 for 5 to 6.5 s.
