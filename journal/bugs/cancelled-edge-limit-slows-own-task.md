# A cancelled order's limit kept slowing the robot's own task

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** That task drove at 0.1 m/s in place of 0.8.

**Cause.** Only rest lifted a cancelled order's limit.

**Fix.** So does a task of the robot's own.

**Test.** `VehicleTest.ACancelledOrdersLimitDoesNotSlowTheRobotsOwnTask`.
