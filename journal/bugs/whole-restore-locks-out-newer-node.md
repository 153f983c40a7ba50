# After the master was restored whole, `retire` locked out a newer node

Area: keys. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The keyring and its `.issued` file came back from one backup. `retire` passed, though a robot that
was issued since had no new key.

**Cause.** An old list beside an old keyring agrees with it.

**First fix, now deleted.** The list holds its own file's time of birth. Each write makes a new file, so a backup differs even if it is
written over the file in place. `retire` then asks once for `--force`. Its advice at first
asked only that each node be listed, and a model attacking it locked out one that was listed as revoked. It asks that
each be valid.

A backup by hard link kept its birth, and a keyring of 0.3.0, which has no list, was trusted. Now a keyring with no
list always asks. So does a list whose time of last change is not that of its last write, as after a link to it.

**Fix.** A disk image restores every time too, so no file could tell. `retire` now [asks the relays](../keys-fail-closed.md#retire).

**Test.** `tests/real/keys/test_retire.py`, `Retiring.*`, `KeysCommand.RetiringAlwaysNeedsTheRelaysWordOrTheOperators`.

**Cost.** `retire` needs a relay's address, or `--force`.
