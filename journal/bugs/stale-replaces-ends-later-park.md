# A task that named an older state ended a later park

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A gateway on the robot passed such a task on, and the robot drove 1.3 m.

**Cause.** A wrong `replaces` counted as none, so the task went by its stamp.

**Fix.** An older id refuses the task, from any computer. Nor does a pin with an older id replace another publisher's.

**Test.** `GiversTest.AnOlderIdIsRefusedFromTheRobotsOwnComputerToo`.
