# Results and refusals were cleared before any state had them

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** A `stopPause` just before an order was in no state. 32 refused instant actions pushed out an order's refusal
(`early-refusals-leave-errors`).

**Cause.** An accepted order cleared both lists, and one bound served all refusals.

**Fix.** Only what a state has carried is cleared. Each topic has its own bound, and an action that runs is dropped last.

**Test.** `VehicleTest.NoOrderClearsAResultThatNoStateHasCarried`,
`VehicleTest.InstantActionsCrowdOutNeitherAnOrdersRefusalNorOneThatRuns`.
