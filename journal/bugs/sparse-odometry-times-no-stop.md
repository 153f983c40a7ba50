# Odometry with gaps switched the timing of stops off

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** At 10 Hz with one reading in five lost, five stops of 530 ms brought no halt and no word.

**Cause.** A gap of over 200 ms dropped the stop in silence.

**Fix.** One lost reading at 10 Hz is bridged. Longer gaps may hide two stops. At the third the robot halts as
`base_unwatched`, until 2 s have had no such gap. A freeze of the robot's own computer does not count.

**Test.** `TimedStops.OneLostReadingAt10HzHidesNoStop` and
`TimedStops.OdometryThatHidesThreeStopsHaltsTheRobotUntilItsGapsCease`.

**Cost.** Odometry under about 4.4 Hz now halts its robot.
