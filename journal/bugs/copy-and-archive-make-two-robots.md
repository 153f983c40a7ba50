# A robot's copy and its archive exported as two robots

Area: logs. Status: fixed.

**Found by** a model testing the logs. Every tick had two rows, and the bag had a `robot_1_no2`.

**Cause.** Only the audit joined folders.

**Fix.** Exports and replays join folders that share a boot, with their clips and rings. `verify` and `clips` speak of files, so they still take each folder alone.

**Test.** `Folders.ARobotsCopyAndItsArchiveAreOneRobot`.
