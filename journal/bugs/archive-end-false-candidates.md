# At the end of an archive, `log at` ruled out what the robot really did

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** For the 2.3 s after an archived segment, 30 of 37 answers said "standing still", or gave a list
without the true command.

**Cause.** The end of what an archive had was treated as a power cut, after which no schedule is written.

**Fix.** History says of each boot whether it may go on elsewhere. If so there are no candidates, and a question about
a later time is answered as unknown, with exit status 1.

**Test.** `LogAt.AnArchiveKnowsNothingAfterItsEnd`.

**Cost.** A killed boot's candidates show in the archive only once the next boot's first segment is there, about ten
minutes later. The robot's own folder has them at once.
