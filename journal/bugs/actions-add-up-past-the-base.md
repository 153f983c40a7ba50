# A node's actions took the robot any distance past the end of its base

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** Four picks of 1.6 m each left it 6.2 m down an edge that was not released.

**Cause.** Each step's bound was measured from where that step began.

**Fix.** An action is measured from its node, and a drive from its edge.

**Test.** `VehicleTest.ANodesActionsTogetherStayWithinTheDetour`.
