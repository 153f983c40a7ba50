# A second publisher on a sensor's topic steered the robot

Area: cameras. Status: fixed.

**Found by** a model testing with faulty sensors.

**How it showed.** A rear camera published on the front camera's topic, and the robot drove 2 m toward a wall. With two sources of odometry, a robot crept 1 m into a held area.

**Cause.** The bridge dropped each message's publisher, so both streams passed as one.

**Fix.** A message counts only if no other publisher has spoken on its topic for a second. Two that speak in turn are a stop, as two stop nodes are, since the wrong one may be the one that stays.

**Test.** `BridgeTest.ASecondCameraOrOdometryIsAStopThatOutlastsIt`, and `SensorSource.*`.

**Cost.** A driver that restarts in under a second waits out that second.
