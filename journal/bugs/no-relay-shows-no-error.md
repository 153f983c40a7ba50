# A robot with no relay told the fleet manager that all was well

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** It stood in mid-order with no error.

**Cause.** Only the robot's own hindrances reached the state.

**Fix.** After 3 s with no plan, the state has the cause that the log has.

**Test.** `test_the_manager_is_told_what_keeps_the_robot_still`.
