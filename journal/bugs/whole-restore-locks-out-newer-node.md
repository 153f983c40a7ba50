# After the master was restored whole, `retire` locked out a newer node

**Found by** a model testing the operator's tools.

**How it showed.** The keyring and its `.issued` file came back from one backup. `retire` passed, though a robot that
was issued since had no new key.

**Cause.** An old list beside an old keyring agrees with it.

**Fix.** The list holds its own file's time of birth. Each write makes a new file, so a backup differs even if it is
written over the file in place. `retire` then asks once for `--force`. Its advice at first
asked only that each node be listed, and a model attacking it locked out one that was listed as revoked. It asks that
each be valid.

A backup by hard link kept its birth, and a keyring of 0.3.0, which has no list, was trusted. Now a keyring with no
list always asks. So does a list whose time of last change is not that of its last write, as after a link to it.

**What is left.** A disk image restores the very state of that day, with every time, so the command sees what it would
if nothing had been issued since. Relays cannot help: they cannot tell a newer node from one that a thief made up.
`tests/known-bugs/keys/master-image-locks-out-newer-node.py` shows it.

**Test.** `KeysCommand.RetiringOnAWholeRestoredFolderNeedsTheOperatorsWord`,
`RetiringOnAFolderRestoredFromHardLinksNeedsTheOperatorsWord` and
`AnOlderReleasesMasterMayBeABackupAndNeedsTheOperatorsWordOnce`. The last replaces a test that such a master is trusted.

**Cost.** The first `retire` after an upgrade from 0.3.0 asks for `--force`. So does the first after the master was
moved to another disk, or its list was linked to or given another owner or mode.
