# A restarted base got a jump if odometry had a node of its own

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** In 7 of 235 restarts, the new driver's first command was 0.1 to 0.5 m/s.

**Cause.** [A new node](restarted-base-gets-full-speed-again.md) counted as a subscriber only while odometry was late,
and here it never is.

**Fix.** It also counts while odometry shows the wheels a tenth slower, and its noise besides, than the slowest recent
command.

**Test.** `BridgeTest.ANodeThatStartsWhileOdometryIsLateGetsNoMovingCommand`.

**Cost.** A base that runs so far behind its commands stops and starts again whenever a node starts.
