# An export of a whole archive stopped with no word

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** The table ended at the last sealed segment, up to 20 minutes early, as if the robot had.

**Cause.** Only a window with an end was checked against what the archive lacks.

**Fix.** `export` and `show` say after which time the robot's records have not reached the archive. They still exit with
0: every archive lacks its robot's open segment, and all that was asked for was given.

**Test.** `LogAt.AnArchiveKnowsNothingAfterItsEnd`.

**Cost.** One more index of an archive's folder.
