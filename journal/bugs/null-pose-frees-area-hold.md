# A localiser that said it was lost freed a robot from an area's hold

Area: orders. Status: fixed.

**Found by** a model testing sensors that fail.

**How it showed.** With poses of all zeros and a variance of 9999, the robot drove 0.8 m inside the area.

**Cause.** Any finite pose passed, so the robot seemed to be at the origin.

**Fix.** A pose on the map whose quaternion is no rotation, or whose variance is over 100, is no position. The robot
halts, and is inside every area.

**Test.** `test_a_localiser_that_is_lost_puts_its_robot_in_every_area`.
