# With a drifting camera, a pause of 14 ms cost a tick

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** Twenty such pauses each skipped a tick and stopped the robot.

**Cause.** Ticks ran up to 7.7 ms late to follow the camera, which spent their room for a stall.

**Fix.** They no longer follow it.

**Test.** `BeatTest.NoTickFollowsADriftingCameraSoAStallOf19MsCostsNone`.

**Cost.** About 4.5% of the metres where a camera drifts and the disk is fast, as [following
it](../milliseconds.md#ticks-that-follow-a-camera) gained.
