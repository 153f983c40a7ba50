# An instruction that was given again after its task was done was ignored

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** The robot stood, with no status and no warning.

**Cause.** A repeat counted as needless while its publisher's word stood, though the task had ended.

**Fix.** A late repeat is needless only while the robot has a task.

**Test.** `GiversTest.AnInstructionThatIsDoneMayBeGivenAgainUnlessItsNodeRepeatsItself`.
