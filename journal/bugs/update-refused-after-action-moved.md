# An update was refused once a pick had moved the robot by a metre

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The answer was `noRouteError`, so the order had to be cancelled.

**Cause.** An update was held to a new order's test.

**Fix.** It is held to the bound that the action had.

**Test.** `VehicleTest.AnUpdateGoesOnFromWhereAnActionLeftTheRobotButWithinItsEdgesDetour`.
