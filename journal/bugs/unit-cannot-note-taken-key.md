# Under the packaged service, a robot could not note its key

Area: keys. Status: fixed.

**Found by** a model attacking the second copy of restraints.

**How it showed.** It warned, and restarted on a replaced key.

**Cause.** The service had gained a second state directory, and systemd joins them with a colon.

**Fix.** Notes go in the last, which does not move with the log.

**Test.** `Notes.GoInTheLastOfSeveralStateDirectories`.

**Cost.** None.
