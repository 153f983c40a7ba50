# A far area held a robot of 0.4.0 only if that started at the origin

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** From (0, 0) the robot stood, and from x = 0.01 it drove.

**Cause.** The relay read three zeros as no position, and any other odometry as a place on the map.

**Fix.** An older robot declares no map, so it is inside every area, wherever it starts.

**Test.** `Orders.HoldARobotThatKnowsNoneByGivingItNoPlans`.
