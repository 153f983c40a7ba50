# An update's pick ran 1.8 m from its node

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** An inserted task had moved a robot that waited at the end of its base. The pick read `FINISHED`.

**Cause.** The robot's place was checked only when a task had interrupted a step.

**Fix.** An action that follows a time with no step begins only at its node. Otherwise the node is driven to again.

**Test.** `VehicleTest.AnUpdatesActionWaitsUntilTheRobotIsBackAtItsNode`.
