# A delayed task ended a park that was given again after it

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A button was pressed twice in 1.5 s. A task that named the first park drove 1.1 m after the second.

**Cause.** A park within 3 s of the same publisher's last was a mere repeat, so `tasks_id` stayed.

**Fix.** Each new message that parks is a choice of its own.

**Test.** `GiversTest.EachParkComesAfterTheTasksThatAreOnTheirWay`.
