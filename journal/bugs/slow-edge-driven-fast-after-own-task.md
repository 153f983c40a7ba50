# After an inserted task, an order drove along its slow edge at full speed

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** On its way back to a node, the robot covered 0.9 m of an edge of 0.2 m/s at up to 0.8.

**Cause.** A later edge counted only near its first node.

**Fix.** As in jitter-ends-edge-limit-early.md, the limit goes by the distance to the edge.

**Test.** `VehicleTest.AnEdgesLimitHoldsWheneverTheRobotIsOnThatEdge`.
