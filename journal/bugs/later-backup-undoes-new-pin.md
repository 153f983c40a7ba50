# A later backup undid a pin that was set after a restore

Area: orders. Status: fixed.

**Found by** a model reading the code.

**How it showed.** Both copies went back to an early backup, and the robot was pinned anew. One copy from a later backup then
brought back a withdrawn version.

**Cause.** Two boots counted on from one number, and the higher count passed for the later.

**Fix.** A note lists its last 32 boots, each with a random tag. A copy is the later only if it follows from the other. Beyond
those boots, a higher count is believed only of the second copy, so that an old backup of a log stops no robot.

**Test.** `RestraintsTest.ALaterBackupUndoesNoPinThatWasSetAfterARestore`.

**Cost.** Up to 500 bytes in each note.
