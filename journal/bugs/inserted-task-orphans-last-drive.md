# An `insert_task` on arrival left the order's last drive behind

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** The order was done, but its last task stayed queued, and later drove 4 m with no bound.

**Cause.** The route saw its task as current, and then called `finish`, which does nothing to a queued task.

**Fix.** `Tasks::finish_step` ends the order's task wherever it is.

**Test.** `Vehicle.ATaskThatIsInsertedOnArrivalLeavesNoStepBehind`.
