# A restarted base got a jump if odometry had a node of its own

Area: orders. Status: fixed.

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** In 7 of 235 restarts, the new driver's first command was 0.1 to 0.5 m/s.

**Cause.** [A new node](restarted-base-gets-full-speed-again.md) counted as a subscriber only while odometry was late,
and here it never is.

**Fix.** It also counts while odometry shows the wheels at under half of the slowest recent command, less its noise. A
first bound of nine tenths cut a sound but loaded base off whenever any node started.

**Test.** `BridgeTest.ANodeThatStartsWhileOdometryIsLateGetsNoMovingCommand`.

**Cost.** None. A driver that is back before the wheels have lost half their speed is seen only by its subscriber.
