# A centimetre of noise ended an edge's speed limit early

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The last half metre of an edge of 0.1 m/s was driven at 0.8.

**Cause.** One pose that fell back over the rim of the node's range counted as leaving it, for good.

**Fix.** The limit goes by the distance to the edge, at each pose, for as long as the robot is within a detour of that node. That
lasts into the next order.

**Test.** `VehicleTest.AnEdgesLimitHoldsWheneverTheRobotIsOnThatEdge`, `TheLastEdgesLimitHoldsAgainAsTheNextOrderLeavesIt`.

**Cost.** A route that turns straight back keeps the lower of its two limits for 2.5 to 3 m from the turn, by default, in place of
0.5 to 1 m.
