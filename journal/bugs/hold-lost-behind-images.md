# A hold that was sent during a pause was lost behind images

Area: logs. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** After a 4 s pause, the robot drove 1.2 m before the hold was sent again.

**Cause.** Images filled the one socket, the kernel dropped the hold, and the robot set off without knowing that it
was up to date.

**Fix.** Images come through another instance of DDS. After a pause of over a second, the robot also waits for 5 s,
in which a reliable writer offers again what was lost. The tick thread has a deadline of its own, so it cannot start
before the pause is noticed. Restarting DDS instead would have lost for good whatever was not latched.

**Test.** `RulesTest.TheRobotWaitsForOrdersAfterAStartAPauseOrNewReaders`.

**Cost.** The robot stands for 5 s after each start, restart of DDS or pause of over a second.
