# A base that subscribed again at once got full speed

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** 0.15 s after its driver was killed, the new one's first command was 0.5 m/s.

**Cause.** The dead driver's last odometry was trusted for 200 ms. A command of zero was not checked at all.

**Fix.** The reading must agree with the command even if the wheels have timed out and braked since. That holds for
every command.

**Test.** `Base.TrustsOdometryOnlyUntilTheWheelsCouldHaveTimedOut`.

**Cost.** With slow odometry, a recorder that joins `cmd_vel` more often makes the robot stop and start again.
