# A lost position was logged as the fleet manager's limit

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The log said `a limit of 0 m/s from the fleet manager`.

**Cause.** The route stopped the robot by a made-up edge speed.

**Fix.** That limit has a source of its own, `no_position`.

**Test.** `test_the_manager_is_told_what_keeps_the_robot_still`.
