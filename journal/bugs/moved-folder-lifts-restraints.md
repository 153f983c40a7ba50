# Moving a stopped robot's log folder lifted its limit and stops

Area: orders. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** The robot came back at full speed, with no fault or hold.

**Cause.** The only copy was in the folder that people move, empty and restore. An empty folder cannot be told from a
first start.

**Fix.** A second copy is kept in `FOLDER.restraints`, and the stricter of the two is inherited. The packaged service
may write there. Moving them out of the log's folder altogether would lose them in a downgrade, and wherever the parent
cannot be written.

**Test.** `RestraintsTest.OutlastTheMovingOfAStoppedRobotsFolderAndSoDoesTheirLifting` and
`RestraintsTest.ASecondCopyThatCannotBeMadeIsToldOfOnceAndStopsNothing`.

**Cost.** Each save syncs twice. A kill between the two, or a lifting under 0.3.0, can bring a restraint back. A robot
that cannot write beside its folder warns, and has one copy.
