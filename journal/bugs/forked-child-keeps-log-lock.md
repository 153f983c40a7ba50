# A forked worker kept the log's lock

Area: logs. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** After a close or a kill, a new Robot failed with "already has a writer" for as long as the worker
lived.

**Cause.** Both the folder's lock and the segment's belong to the open file, which a fork shares.

**Fix.** A fork handler replaces the child's copies of those descriptors. It does not unlock them, which would free
the parent's. A C++ child that destroys its copy of a Robot, which used to hang, now leaves it alone.

**Test.** `RealDisk.AForkedChildKeepsNoLock`, `Shutdown.AForkedChildDestroysItsCopyWithoutTouchingTheRobot`.

**Cost.** None.
