# After a move or a restore, the saved limit was late or zero

Area: orders. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** With a lifted limit's file moved away, the next limit was saved a second late, and a kill lost it.
With a backup's file beside the robot's own, the robot started with a limit of zero.

**Cause.** The saver did not look for the file of a lifted limit, so its rename failed. Two files counted as
unreadable.

**Fix.** It looks whenever a limit is or will be in force. Of several files, the lowest holds.

**Test.** `LimitFile.ALimitIsSavedAtOnceThoughTheFileOfALiftedOneHasGone` and
`RestraintsTest.ALimitThatCannotBeReadHoldsTheRobot`.

**Cost.** Nothing measurable.
