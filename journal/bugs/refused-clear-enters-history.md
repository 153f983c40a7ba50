# A clear that was for no robot entered the history

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** `clear --area` exited with 2, and was listed as done.

**Cause.** The relay recorded the clear before the robot had said where it was.

**Fix.** A clear for an area is recorded once a fault has ended.

**Test.** `test_a_clear_names_a_silent_robot_and_ends_with_its_command`.
