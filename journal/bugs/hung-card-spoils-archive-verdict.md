# The archive took a block that a power cut then took back

Area: logs. Status: fixed.

**Found by** a model testing logs and the archive.

**Showed.** After a sync hung and the robot was reset, its complete archive never verified again.

**Cause.** The robot sent whole blocks from the cache, synced or not. The open copy was then longer than the sealed
segment, as after a restore.

**Fix.** The writer's lock on its file covers only what has yet to be synced, so any reader can ask where that begins.
The archive and `log copy` get only the blocks before it.

**Test.** `Archiving.SendsNoBlockThatAPowerCutCouldTakeBack`.
