# Some refused replacements left the robot on its old task

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A 1.1 MB instruction, a PNG goal or a misspelt key was refused, and the robot drove on. The large
ones were refused under no id.

**Cause.** Only the last layer of checks parked.

**Fix.** The bridge first judges whether a message may be meant to replace all tasks, and parks on any refusal of
such a one. A message that is too large is skimmed for its id and kind.

**Test.** `DispatchBridgeTest.EveryRefusedReplacementParks`.

**Cost.** A message that is not JSON parks the robot too.
