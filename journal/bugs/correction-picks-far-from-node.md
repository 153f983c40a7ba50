# A position that was found again traversed a node, and the pick ran 1.6 m from it

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The robot had stood for 2.5 s with no position, and was then placed 2.3 m on.

**Cause.** All the time between two poses counted as driving.

**Fix.** Only the time since the robot last stood counts. A node with actions is traversed only by a robot that is in its range,
or has driven through that and is within a braking distance.

**Test.** `VehicleTest.APositionThatIsFoundAgainCrossesNoNode`.
