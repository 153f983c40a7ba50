# A task that the fleet manager cancelled blamed the robot's software

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** Its reason was "the robot's software cancelled it".

**Cause.** Every caller had the same reason.

**Fix.** The route gives its own, for a cancellation, a dead end and a node that is reached.

**Test.** `VehicleTest.ACancellationSaysWhoseItIsAndFailsNoActionThatWasDone`.
