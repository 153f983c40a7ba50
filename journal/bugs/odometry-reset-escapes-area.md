# A restart of the base's driver freed a ROS robot from an area's hold

Area: orders. Status: fixed.

**Found by** a model testing orders, and one testing the ROS bridge.

**How it showed.** `odom` counted from zero again, and the robot drove 1.2 m further into the area.

**Cause.** Any odometry passed for a position on the map.

**Fix.** On ROS, odometry is a position only with `pose_on_map = true`. [The design](../positions.md) has the costs.

**Test.** `test_odometry_is_no_position_unless_the_config_says_so`.
