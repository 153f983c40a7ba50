# After a crash, a finished order was taken again

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** The robot picked twice.

**Cause.** The list of messages was saved every 5 s, and nothing waited for that.

**Fix.** An accepted order or update is saved at once, and an action waits until it is. Driving does not wait, since a late update
would then cost a stop.

**Test.** `VehicleTest.AnActionBeginsOnlyOnceARestartWouldKnowItsOrder`.

**Cost.** Counted from the code: six syncs for each order or update, which a first node's action waits for.
