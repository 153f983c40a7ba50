# After the master was restored whole, `retire` locked out a newer node

**Found by** a model testing the operator's tools.

**How it showed.** The keyring and its `.issued` file came back from one backup. `retire` passed, though a robot that
was issued since had no new key.

**Cause.** An old list beside an old keyring agrees with it.

**Fix.** The list holds its own file's time of birth. Each write makes a new file, so a backup differs even if it is
written over the file in place. `retire` then asks once for `--force`. Its advice at first
asked only that each node be listed, and a model attacking it locked out one that was listed as revoked. It asks that
each be valid.

**What is left.** A disk image or a hard link restores the very state of that day. So does a keyring of 0.3.0, which has no list.
Refusing all of those would break every upgraded site's `retire`.
`tests/known-bugs/keys/old-master-restored-locks-out-newer-node.py` shows the second.

**Test.** `KeysCommand.RetiringOnAWholeRestoredFolderNeedsTheOperatorsWord`.

**Cost.** A master that was only moved to another disk asks for `--force` once too.
