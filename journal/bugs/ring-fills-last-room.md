# The image ring took the last room of a nearly full disk

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** With 3 MB free the ring took all of it, and the robot halted 25 s later.

**Cause.** Free space was measured only when a file was opened.

**Fix.** It is measured for each image. Below a quarter of the ring's size, the oldest files go, and if only the
newest is left the image is refused.

**Test.** `ImageRing.GivesWayWhenOtherFilesFillTheDisk`.

**Cost.** A short disk now costs old images, where it used to cost new ones.
