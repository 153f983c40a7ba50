# A stop by `ros2 topic pub --once` could be lost

Area: orders. Status: fixed.

**Found by** a model trying real ROS nodes.

**How it showed.** 2 of 50 were lost with `ROS_LOCALHOST_ONLY=1`, though none of 300 imitations was. It repeats every
time, on both middlewares, if the bridge's discovery ports are shut while the command runs: the robot drove on, 2.5 m
in 5 s.

**Cause.** The command wrote and exited before the bridge knew of its publisher, and Cyclone drops such a message
unseen.

**Fix.** The bridge looks at each packet before Cyclone does. From an unknown publisher, a true can only be a stop or a
hold. An empty string may be a park, and a speed limit has a shape of its own. Each is a stop by hand until that
publisher is heard, or is known to be on another topic. (Being known was enough at first, but about 1 in 100 of Fast DDS's
commands then exited before sending the word again.) Stopping for every node that comes and goes was no option, since each `ros2` command does
that. A message whose every packet is lost is still lost. So was 1 limit in 233 from Fast DDS, which
[came just as its publisher became known](restraint-dropped-at-match-or-exit.md).

**Test.** `BridgeTest.APublisherOfAnOrderStaysAStrangerUntilItIsHeard`,
`Packet.RestrainsOnlyWithATrueAnEmptyStringOrASpeedLimit`,
`BridgeTest.AStopIsObeyedThoughItsCommandExitsBeforeItIsKnown`,
`RulesTest.ATrueFromAnUnknownPublisherIsAStopByHandUntilItsTopicIsKnown`.

**Cost.** A hold, park or limit whose command exits that early needs a release. If its publisher becomes known, the robot stands for
half a second.
