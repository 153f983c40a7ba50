# A limit that was lifted under 0.3.0 comes back at the next upgrade

**Found by** a model attacking the second copy of restraints.

**How it showed.** After going back, lifting a limit of zero and upgrading again, the robot stood, and said which limit
it had inherited and how to lift it.

**Cause.** 0.3.0 changes only the log's folder, and the stricter copy holds.

**Fix.** None is possible that is safe: that folder is then just as a restored backup would leave it, and a restore must
lift nothing. Delete `FOLDER.restraints` when going back.
