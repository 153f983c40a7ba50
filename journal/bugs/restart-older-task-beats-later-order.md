# After a restart, a dropped task came back over a later instruction

Area: orders. Status: fixed.

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** A dispatcher kept repeating a task that a latched instruction had replaced. Heard first after a
restart, it drove, and the instruction was passed over.

**Cause.** A restart forgot that the task had been replaced.

**Fix.** Whatever replaces the tasks marks those that are remembered, and no repeat starts them again.

**Test.** `RulesTest.ATaskThatWasDroppedDoesNotStartAgainAfterARestart`.

**Cost.** None.
