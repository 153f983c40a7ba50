# A board with another robot's key filed the first robot's last drive under the second

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The drive went to the wrong folder of the archive, and was then deleted from the board. One folder
denied it, and the other read as damaged.

**Cause.** Every segment in the folder was offered, and the archive files by the key.

**Fix.** With an archive, a robot does not start on a folder whose newest boot names another robot, and says where to
move it. It neither sends nor deletes an older segment of another name. The archive still takes them from older
robots, whose disks would otherwise fill.

**Test.** `Program.ARobotWithAnArchiveRefusesAnothersLog` and `Archiving.NeitherSendsNorDeletesAnotherRobotsSegments`.

**Cost.** Renaming a robot that has an archive now takes moving its segments.
