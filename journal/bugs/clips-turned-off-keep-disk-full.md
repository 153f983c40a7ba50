# Old clips kept a disk full after clips were turned off

Area: logs. Status: fixed.

**Found by** a model testing logs and the archive.

**Showed.** With `clips_mb = 0`, the robot stood on a full disk beside its old clips.

**Cause.** Only the thread that writes clips deleted them.

**Fix.** With clips off, the images' thread makes that room.

**Test.** `Archive.ACustodianGivesOldClipsRoomToTheLogThoughClipsAreOff`.
