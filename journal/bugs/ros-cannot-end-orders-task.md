# On ROS, the robot's software could not end an order's task

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** `finish` and `cancel` were refused, and the robot drove on.

**Cause.** The bridge looked only among the tasks that it had given.

**Fix.** It asks `Tasks` for the name.

**Test.** `tests/real/vda5050/test_ros_vehicle.py`.
