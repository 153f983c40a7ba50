# Restoring the log's folder lifted a later hold or park on ROS

Area: orders. Status: fixed.

**Found by** a model attacking the second copy of restraints.

**How it showed.** The robot drove 2.3 m as soon as it had listened for 5 s.

**Cause.** The note of who gave each order was read from the log's folder if it had one, so a backup's won over the
later copy. A park alone made no second copy.

**Fix.** Any note makes the second copy. That is written first, and read first. While it cannot be written, the log's
folder says so, and two notes that then differ count as unreadable, which stops the robot.

**Test.** `RestraintsTest.ARestoredNoteGivesWayToTheLaterOne`.

**Cost.** Every ROS robot has the second folder.
