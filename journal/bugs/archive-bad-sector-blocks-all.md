# One unreadable file stopped all of a robot's archiving

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** With one stored segment giving EIO, every round ended there, and at most one of six later segments
was archived.

**Cause.** The archive turned the read error into a refusal, and each round begins with the oldest.

**Fix.** A stored file that cannot be synced or read counts as a different one, so the robot's copy is kept beside it.
An unreadable manifest is set aside with a warning and begun again, and readers name it as damage and read on.

**Test.** `Archiving.GoesOnPastAStoredFileOrAManifestThatCannotBeRead`.

**Cost.** A manifest that is begun again no longer knows of segments that were already gone.
