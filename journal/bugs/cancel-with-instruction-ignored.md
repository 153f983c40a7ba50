# A cancel that carried the task's instruction was ignored

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** It was answered `accepted`, and the robot drove on.

**Cause.** Any message with a known id and an instruction passed for a repeat.

**Fix.** A repeat is compared with the first message, by a hash. If it is equal, its `cancel` or `finish` is obeyed.
If not, it is refused.

**Test.** `DispatchBridgeTest.ACancelCountsThoughItRepeatsTheInstruction`,
`RefusesABadTaskWithTheReasonAndDrivesOn`.

**Cost.** None.
