# One failed read made the archive drop a sound manifest

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** After one passing I/O error, a drive that was known to be lost became "no record", and the folder
intact.

**Cause.** The archive put the manifest aside at the first failure and began another, and nothing read the old one
again.

**Fix.** It tries twice. One that is put aside still counts: readers use both, or say that they cannot and exit with 1.
The archive joins the two once it can read them.

A model attacking that fix showed that a second failure put the new manifest in the old one's place. The archive now
refuses the call instead, and the robot tries again.

**Test.** `Archiving.AManifestThatCouldNotBeReadForAWhileLosesNothing`.

**Cost.** A manifest that stays unreadable keeps `verify` at 1 until someone deletes it.
