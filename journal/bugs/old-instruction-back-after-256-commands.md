# After 256 commands, a restart brought back the oldest latched instruction

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A parked robot drove off on it.

**Cause.** Its publisher had been forgotten, and so passed for newer than all that were saved.

**Fix.** Once the table is full, an unknown publisher's old history is compared with the saved order too.

**Test.** `RulesTest.ALatchedInstructionStaysOldAfterItsPublisherIsForgotten`.

**Cost.** From then on, an instruction that was latched over 5 s before a start does not end a saved park or task.
