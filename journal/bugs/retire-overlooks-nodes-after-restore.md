# On a restored keyring, `retire` locked out the nodes that came after the backup

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** By reading, and then in the test: a node issued after the backup is not listed, so `retire` passed
though it had no new key.

**Cause.** `retire` took the keyring's list for the whole fleet.

**Fix.** The master keeps every name in `KEYRING.issued`. `retire` refuses while the keyring lacks one. If that file is lost or
restored too, [the relays name the node](whole-restore-locks-out-newer-node.md).

**Test.** `KeysCommand.RetiringOnARestoredKeyringOverlooksNoNode`.

**Cost.** One more file beside the master.

A reviewing model showed the same for a node that was revoked in the backup and had come back since. So the file also
holds each name's newest generation: `KeysCommand.ARestoredKeyringLearnsThatARevokedNodeCameBack`.
