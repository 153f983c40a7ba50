# A robot that was moved during a pause picked away from its node

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** The pick ran 1.8 m off, and read `FINISHED`.

**Cause.** The place was checked as the task was made, and the pause kept that from starting.

**Fix.** A robot that moves further than it could brake, during a pause or halt, is checked as after an inserted task. To check
after every pause would end each action that had itself left its node.

**Test.** `VehicleTest.AnActionGoesOnAfterAPauseOnlyIfNothingTookTheRobotFromItsNode`.
