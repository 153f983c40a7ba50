# Each restart drove a robot on its stuck camera's buffers

Area: cameras. Status: fixed.

**Found by** a model testing cameras and bases.

**How it showed.** A stuck driver went round 16 buffers. Each restart drove half a metre on them.

**Cause.** A camera was trusted from its second picture.

**Fix.** A camera is trusted from its 33rd different picture. The console says so as it waits.

**Test.** `FrozenParts.ARestartTrustsNoneOfAStuckDriversBuffers`.

**Cost.** 31 more frames at each start: 2.1 s at 15 a second. A ROS bridge's own wait hides that.
