# The README's robot drove through an area's hold after a restart

Area: orders. Status: fixed.

**Found by** a model that followed the README and the page on orders.

**How it showed.** A robot was held in an area from 3 to 12 m, and restarted. It drove 3 m more, and status said that it obeyed.

**Cause.** In C++ and Python, a frame's state passed for a position unless the config said otherwise. Wheel odometry starts at zero again.

**Fix.** `pose_on_map` is false by default for every kind of robot. [The design](../positions.md) has the reasons.

**Test.** `test_a_robot_that_passes_odometry_stands_under_an_areas_hold_after_a_restart`.
