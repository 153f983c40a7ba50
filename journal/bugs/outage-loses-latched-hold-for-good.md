# A hold that was latched in an outage or a pause never arrived

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A node on Fast DDS latched true 12 s into an outage of the radio, or a pause of the bridge. The robot drove on for good.

**Cause.** The node had given the bridge up, and then matched it anew. It told the volatile reader to skip its history. Cyclone applied that to the latched reader too.

**Fix.** Latched readers have an instance of DDS to themselves. A latched publisher is no longer trusted after a time. [The design](../ros-counts.md) has the rule.

**Test.** `test_a_hold_that_is_latched_once_its_node_has_given_the_bridge_up_arrives` in tests/real/ros, and `LossTest.AHistoryMustBeHeardToItsEnd`.
