# A stop node that repeated under a lease was never missed when it hung

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the ROS bridge.

**How it showed.** The node repeated false at 10 Hz and offered an automatic 1 s lease. Its timer hung, and the
robot drove on for the 12 s watched.

**Cause.** A lease switched off the timing of repeats, and DDS renews an automatic lease by itself.

**Fix.** A publisher that has said one word three times running, for 200 ms or more, is timed by its repeats from
then on, also after a restart. Three equal words are needed so that a switch that bounces under a lease is not taken
for a repeater. The robot is now at rest 0.57 s after the last word.

**Test.** `StopTopicTest.ALeaseDoesNotExcuseARepeaterThatHangs`, `ASwitchThatBouncesUnderALeaseIsNoRepeater`.

**Cost.** A leased node that repeats for a while and then falls silent on purpose holds the robot.
