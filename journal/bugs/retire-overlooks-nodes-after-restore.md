# On a restored keyring, `retire` locked out the nodes that came after the backup

**Found by** a model testing the operator's tools.

**How it showed.** By reading, and then in the test: a node issued after the backup is not listed, so `retire` passed
though it had no new key.

**Cause.** `retire` took the keyring's list for the whole fleet.

**Fix.** The master keeps every name in `KEYRING.issued`. `retire` refuses while the keyring lacks one. A keyring of
this release with no such file is a copy, so `retire` asks once for `--force`. Two cases cannot be seen: a backup of
an older release on a new machine, and a restored disk image. A relay cannot make up for that, since an
unlisted node under the old secret looks just like a name that the secret's thief made up. It names each node that it
refuses.

**Test.** `KeysCommand.RetiringOnARestoredKeyringOverlooksNoNode`, `RetiringOnACopyNeedsTheOperatorsWordOnce`,
`AnOlderReleasesMasterIsRetiredAsBefore`.

**Cost.** One more file beside the master.

A reviewing model showed the same for a node that was revoked in the backup and had come back since. So the file also
holds each name's newest generation: `KeysCommand.ARestoredKeyringLearnsThatARevokedNodeCameBack`.
