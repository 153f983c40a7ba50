# A ROS base that was restarted at once still got full speed, now and then

Area: orders. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** In 7 of 409 restarts, its first command was 0.9 m/s, after 0.15 s or more with none.

**Cause.** The bridge waited to be told of a new subscriber. A process that takes its dead self's port can read
commands before that.

**Fix.** It cannot read any before the bridge has found its node. So a node that is found while a reading of odometry
is missing counts as a new subscriber. Braking whenever odometry is late would still hand it a moving command, and stop
robots for each hiccup.
One of 210 new bases then missed the first three commands of a ramp, presumably since it found the bridge later than the
bridge found it. So a robot that stands when a subscriber comes now stands for half a second more.

**Test.** `BridgeTest.ANodeThatStartsWhileOdometryIsLateGetsNoMovingCommand`.

**Cost.** If any node starts just while odometry is late, the robot stops and starts again. With odometry at 10 Hz, a
restart within 0.15 s is seen only by its subscriber.
