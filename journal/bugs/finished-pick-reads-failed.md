# A pick that was done just before `cancelOrder` read `FAILED`

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** 8 of 10 did, with 10 ms between the two.

**Cause.** The cancellation failed every action, and did not look at the running one's task.

**Fix.** That action ends as its task did.

**Test.** `VehicleTest.ACancellationSaysWhoseItIsAndFailsNoActionThatWasDone`.
